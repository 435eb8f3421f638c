# After a whole move, old hosts sold although the new ones could reach them

Rank 1, fixed. Found by a tester (a model): in 8 of 46 starts, the three old hosts sold seats again before they were fenced.

**Cause.** When all voters start together they wait for nobody, and can serve before the next call, which comes every 500 ms.

**Fix.** A new process listens for 1 s before it registers, unless most voters serve already or it has just been founded.
That is a timer, and proves nothing about a call that is late. So a planned move now begins with `seal`, which writes a fence to every member's folder. Only `recover` lifts it.
`seal` talks to each node as `recover` does. A command in the Raft log was not built: it would commit before every disk has it.

**Cost.** A cluster that starts from cold serves after 1 s at the earliest. A whole move has one more command. [What is left](../old-machines.md#what-is-left).

**Tests.** `restart_old_site` in the control simulator, which now also starts all three, and `sealed_hosts_serve_nothing_even_where_no_new_node_reaches_them`.
