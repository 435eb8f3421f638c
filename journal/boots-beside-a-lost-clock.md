# Machines that boot beside a clock that has lost time

## The problem

Machines that have booted go back to a steady clock that kept running, since their wall clocks may have stepped while they were off (rule T3). If that clock was frozen, they go back by the whole freeze. Two things followed on real nodes.

- **Holds ended early** ([Y80](bugs/y80-hold-ends-early-after-a-freeze.md)). They started by the earlier time at once. The map needs half a second to record the step, and a power cut in between undid it: a 60 s hold was sold again 59 s early.
- **Holds ended late** ([Y81](bugs/y81-holds-end-late-after-reboots.md)). Those from before the boots lasted longer by the freeze: 20 s in the tester's script.

The journal had called both a limit of about 0.1 to 0.3 s, because the simulator's freezes are that short.

## Early ends

A machine boots at its wall clock, less the lag and less its recorded lead. So a hold is safe if most machines would boot within 60 ms of the time that it starts by.

| Option | Judgement (on paper, but for the last) |
|---|---|
| Wait whenever `TIME` does | One fast clock beside a dead node would stop all holds. |
| Go back only once the map has the step | The guesses would end holds by their own time meanwhile, or refuse everything with no leader. |
| Compare the round's answers with the recorded leads | It was the report's fix. But a frozen machine's wall clock may have stood still too. With one guess, it is then a majority in which only one clock leads. |
| **The same, with every member's latest answer** | Built. The third machine's answer is older, and still shows its wall clock. |

`PTTL` starts nothing, so it does not wait.

**Cost.** New holds wait about half a second after most wall clocks step forward, or most machines freeze. With no Raft leader they are refused until there is one. The check runs once for each answer, and not for each request.

**What is left.** If the frozen machine's wall clock is wrong too, and one of the two that booted dies before the map has the step, the other looks like one fast clock beside a dead node. Holds then start, and end early if all three boot later. Two of three clocks are wrong at once there.

## Late ends

A frozen survivor and stepped wall clocks give the same readings, so only memory can tell them apart: a time that had already passed before the boots. A right clock cannot be behind that.

| Option | Judgement (on paper, but for the last) |
|---|---|
| Refuse what ends between the two readings | A hold has no record of when it began, so new short holds would be refused too. After a step of an hour, that is an hour with no sales. |
| Raise the map's floor each second while a member is down | It was the report's fix. But the floor is also raised by guesses, whose wall clocks may have stepped, so it needs a new field in each heartbeat. It makes a new map every second. And the map comes only after an election, by when a clock that is 2 s behind has passed the floor. |
| Take the newest change's time from the log | It is exact, and costs no write. But it is the application's, and is known only once the node has loaded. |
| **Each node keeps the time on its own disk, while a member is silent or behind** | Built. It needs no message, and is compared with the survivor's clock as that stood when the process started. |

The record names the absent members, and counts only against those. Our first idea was to keep it always, for all. But if most clocks step back and two machines lose power before the next save, a survivor that rightly went back would be overruled, and its holds would end early.

**Cost.** Two synced writes of 60 bytes a second on each node, while a member is away.

**What is left.** A clock that has lost less than the outage, plus half a second, is still followed, and holds end late by what it lost. That includes one that froze while the others were off. No node saw that time pass, so it [looks like a step](clock-leads.md#what-cannot-be-fixed). The three tests in `late_holds.rs` are of this kind.
