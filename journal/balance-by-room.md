# Balance by room

The balancer of [weights](weights.md) and [uneven servers](uneven-servers.md) saw only waits. Its `weights.rs` had 27 named constants, and told a weak node from an overload by comparing waits in six ways.
So the busiest survivor of a lost rack shed nothing while others had room, a node whose port was full looked unused, and a slow verdict took all of a node's actives whatever its peers could carry.

## The rules

Each node reports the idle part of its cores twice a second. That is the least of three: what the kernel counts as idle, so that stolen time and other programs are no room; what is left of its quota; and what its busiest stage had left, such as a port or a shard.

1. **A node sheds once its requests have waited for a while, and it is short of CPU or network.**
2. **It sheds only what its peers have room for.** If it has under two thirds of their idle time, it sheds until they are equally idle. If it waits several times as long as they do, it sheds a part that grows with its wait, and their quick answers count as room too.
3. **Its actives return in steps**, after a rest, while it is as quick and as idle as its peers.
4. **A verdict waits for room**, unless the node is stuck.

A weight is now only a record of what a node was left with, from which its return starts. `testing/mutations/cluster.toml` names a scenario that fails without each rule.
