# `bench` did not find a cluster that the other commands found

Rank 3. Fixed.

With `BRAIDSTREAM_NODE` set, `bench` still went to `127.0.0.1:7000`. It also dialled only the first address of a node's name.

**Found by** models: a tester, and a reader of the journal.

**Cause.** It has flags and a client of its own.

**Fix.** It takes the admin commands' variables, a list in `--node`, and `--password-file`. Of a name's addresses it takes one that answers, and keeps that for the run.

**Cost.** In a shell that is set up for a live cluster, a bare `bench` now loads that cluster.

**Tests.** `bench_finds_the_cluster_by_the_variables_of_the_admin_commands` and `a_node_is_dialled_at_the_address_of_its_name_that_answers`.
