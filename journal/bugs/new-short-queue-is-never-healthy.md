# On busy hosts, `status` never calls a loaded cluster healthy

Rank 3. Partly fixed, and not tried on servers.

**Found by** [the sale on eight servers](../where-the-time-goes.md#moves-a-kill-and-a-drain-with-2-gib). After a fault they took all of their load, and `status` named one as overloaded until the end. A rolling restart would have waited for ever.

**Cause, by reading.** Above 50,000 requests a second, a queue of 5 ms counts as an overload, since a node that is driven flat out has no longer one. On those servers a request waited 20 to 36 ms in its node at any load, with 27 to 39% of the cores idle.

**Fix.** A queue of under 50 ms counts only if less than a quarter of the node is idle. That is the least of its cores and of any one stage, so a node that runs flat out is still named.

**Test.** `only_a_long_queue_is_an_overload_beside_idle_cores`.

**Open.** We have no figures for the one server that was named. If it had less idle time than that, it is still called overloaded.
