# Old snapshots replaced a live cluster, on the advice of `status`

Rank 1, fixed where the cluster can reach them. Found by a tester, a model.

**How it showed.** Snapshots ran at addresses that `move` had left, and the cluster rightly held them back. `status` there advised `recover --replace`.
With `--yes` that fenced the live cluster, and 16 of 16 seats were sold twice.

**Cause.** `recover` looked for running nodes only at the addresses in the named nodes' own map. It ignored what they had heard from peers, and so did the advice.
Reading the code showed two more cases: a member that was fenced for serving with snapshots, and an old disk whose map lacks a member that has joined since.

**Fix.**

- `--replace` is refused if a named node has heard of more [departures](x11-snapshots-at-left-addresses.md) than the newest named map has. `status` then does not advise it.
- It first waits 1 s, so that nodes that have just started get their call.
- A fence records that its folder has served with snapshots, and `--replace` refuses that folder. Nobody need call such a node again, so this is on disk.
- It also looks for the members that a named node knows only from a peer.

The count that a node has heard stays in memory. So if the real cluster is then lost, a restart lets the snapshots be recovered, and no flag is needed that a script could carry.

**Cost.** `recover --replace` takes 1 s longer. A true survivor that heard of a move only from a node that has since died must be restarted first. The Raft file's fence has one more field, which older files lack harmlessly.

**What is left.** The wait proves nothing about a call that is late or cut off. Snapshots that are recovered out of the cluster's reach still fence it when they meet, as the survivors of a lost site must.
So does a recovery that was prepared out of its reach and is finished later.

**Tests.** In `tests/identity/old_hosts.rs`: `snapshots_replace_their_cluster_only_once_it_no_longer_reaches_them`, `snapshots_that_the_cluster_holds_back_do_not_advise_replacing_it`,
`an_old_disk_does_not_replace_running_members_that_joined_after_it` and `a_member_whose_old_disk_has_served_with_snapshots_is_fenced`.
