# Limits, bugs and quirks

## The problem

0.7.0's known issues mixed bugs with what no store can prevent, and with what libraries do by themselves. So the list could never get shorter, and hid the bugs that could be fixed.
A reader (a model) also compared the guarantees with the other pages, and found some 50 places where they disagreed, or where a promise had become weaker. Another model, which wrote none of the fixes, went through those.

## The decision

| Kind | Stated in | Its test expects |
|---|---|---|
| A limit: two runs look alike, and need different answers | [The guarantees](../docs/guarantees.md#limits), once, as the assumption that it breaks | `known limit:` |
| A bug: some rule could end it | The README, or the [known issues](../docs/known-issues.md) | `known bug:` |
| A quirk: the library does it, whatever we answer | [The clients' page](../docs/clients.md#quirks) | `quirk:` |

These cases were close:

| Case | Verdict |
|---|---|
| `found` with no password | A bug, though it was first listed as a limit. Demanding a token would end it, and we chose not to. |
| A member that served with snapshots, and lost its `raft` folder | A bug. The data [now carries](provenance.md#three-ways-past-it) the provenance too. |
| The same, with snapshots from before the upgrade | A limit. Those folders noted nothing. |
| A gap costs older keys | First a bug, since another copy of the index would end it. But that only [moves the case](gaps-in-runs.md#why-the-first-two-are-limits), so it is a limit. |
| Celery's own transport, and BullMQ's backlogs | Bugs. They come from our refusal of `WATCH` and our limit on scripts, and Valkey has neither. Celery's is [fixed](script-time.md#celery), and some backlog passes [any limit](script-time.md#why-no-limit-is-enough). |
| Small rises of the clock lag | A limit. [They read like a step](clock-limits.md#small-rises-of-the-lag), and move no hold. |
| Data seed 4544, and the others in which a guess follows a frozen clock | Bugs, though we first counted them under "most clocks are right". They break that assumption, but have no proof, and 4544 was then [fixed](clock-limits.md#old-answers-of-guesses). A test of a seed would break with each new draw, so there is none. The other three kinds [cannot end on time](clock-limits.md#why-those-three-cannot-end-on-time), but could wait, so they stay bugs. |
| A library's `KEYS` is refused after a move | None of the three. It is a decision, and gives no wrong answer. |

## The pages that disagreed

We expected the guarantees to be the wrong page each time. These were the other page's faults:

- One partition does not get `OOM` at `memory_limit`. That ended with `e998b84c`.
- A write does not wait 5 or 10 s for memory. The node's state lasts that long, and each request is refused after 1.5 s.
- A backup's files have version 2, and a partition remembers up to 4,096 scans.
- With no Raft leader, the command is `recover`, and not `force-election`.
- The operator's table of failures still let most copies go on after a crash of all, and a recovery still waited 3.5 s for leases.

No promise was restored in the code. The guarantees now state the rest: the time of `KEYS`, failovers without spare cores, what one request may read from disk, and the 64 elections after which `tail` must start afresh.
