# A name's addresses race

**The problem.** A name's addresses were tried in turn, within one limit of 3 s. If a firewall dropped the packets to the first,
the others were never tried, and a restarted node did not rejoin. And `init` bound `0.0.0.0` for a name that might have only IPv6 addresses.

| Option | Judgement |
|---|---|
| A limit for each address, in turn | Every connection would take 3 s, and most control calls have less. Not built. |
| All at once | Peers would accept and drop spare connections all the time. Not built. |
| Each gets a head start of 100 ms, and a refusal starts the next at once | Built, once for nodes and commands. With IPv6 dropped, three nodes were healthy again after a restart, and after a cut of 5 s. |

The winner is not remembered. That would save 100 ms on connections that last for days.

`init` cannot look a name up to choose a wildcard, since it runs on another machine, and often before the name exists. So it writes `[::]`, which
takes both kinds. On a kernel with no IPv6 that socket cannot be made, and the node binds `0.0.0.0`. No test has had such a kernel.

**Left.** `bench` [keeps the address that first answered](bugs/new-bench-finds-no-cluster.md) for its whole run.

**Tests** are in `crates/net/src/lookup.rs`.
