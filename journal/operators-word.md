# The operator's word, in place of a timer

## The problem

Twice a node cannot know whether it may go on. A [sole voter's](bugs/k45-sole-survivor-restored.md) disk looks the same whether or not the cluster
has grown since. A [moved voter's](bugs/k46-twin-votes.md) dead original looks the same as a cut-off one. Timers of 500 ms and 30 s decided
both, and both lost seats.

## Options

| Option | Verdict |
|---|---|
| Longer timers | The same bugs, later. |
| Forbid a sole survivor to grow | It ends the way back from losing a site. |
| A new command that sets a flag in memory | It would spare the observers a snapshot. But it needs its own look for running nodes, its own defence against late delivery, and its own page in the manual. |
| A takeover that gives nobody up | Chosen. It has all three, and "may lose acknowledged writes" is just what a wrong word does. |

A takeover needed two additions. It lets the process that installs it lead alone, in memory only. And it writes the survivors' present
addresses into the map, so that from then on it is the original that has moved.

## The cost

A takeover raises every epoch and marks it as forced, so `tail` and `backup` start again from a snapshot.

The 500 ms wait stays for a cluster of one founder. It proves nothing, but early versions let such a cluster grow, and there it can only help.
