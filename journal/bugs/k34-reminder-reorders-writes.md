# A reminder made an older write overwrite a newer one

Rank 1. Fixed.

After a node died, node-redis's writes to a partition that had no copy there took effect out of order, with no error.

**Found by** an independent tester (a model), with overlapping writes on one connection.

**Cause.** After a failover, healthy nodes answered some requests with a `MOVED` that pointed back at themselves, to
[make three libraries fetch the slot map](../dead-node-reminders.md). That was meant only for a request outside a pipeline. But a node knows only what
has arrived. The next write was on its way, and was applied before the first was resent.

**Fix.** The reminders are deleted. A node that can serve a request serves it.

| Option | Judgement |
|---|---|
| Remind only on reads | The read then runs after the write behind it: `GET`, `DEL` answers nil. Still a wrong answer. |
| Refuse what follows too, until the resend comes | go-redis resends on another connection, and a new request can overtake the resends |
| Only on connections that have never overlapped requests | A guess, which fails at the first overlap |
| Delete them, and set the libraries to fetch the map | Chosen |

The reminders also did less than we thought. Another tester showed that a client which sells one show, or only pipelines, never got one:
node-redis was out for 5.2 s after a kill and 8.5 s after a freeze, and blocking redis-rs for good. The settings cover those clients too.

**Cost.** Applications must change a setting, or they recover as they do on Valkey. One run each, on busy cores:

| Library | Setting | Kill | Freeze |
|---|---|---|---|
| node-redis | `topologyRefreshOnReconnectionAttemptStrategy: 100` | 0.4 s, was 0.3 | 4.8 s, was 2.5 |
| | and `socketTimeout` 1500, not 2000 | 0.3 s | 3.8 s |
| redis-rs | New connections after any I/O error, not only a timeout | 0.6 s, was 0.2 | 3.5 s, was 3.4 |

A frozen node costs node-redis two timeouts, as it fetches the map at its second attempt to connect. A wrong guess: a strategy of `() => 0` would
fetch it at the first. It turns the fetching off. go-redis cannot be installed here, so its advice is from its source.

**Test.** `a_failover_elsewhere_refuses_nothing_whatever_the_library` in `tests/routing/order.rs`, which failed before. It replaces the port's test
that a reminder is sent. `tests/clients` has the new settings, with its limits and workload unchanged. The tester's case has no write out of order in 5,944 with node-redis.
