# `force-election` went on without nodes that were running

Rank 1. Fixed.

With nodes cut off from their peers but not from the operator, `force-election --accept-data-loss` went on without them. Both sides
then sold the same seats, and after a mistaken takeover the healthy nodes stopped for good.

**Found by** an independent tester of the control plane, a model, in two ways. Two nodes of five were cut off, and a forced
election replaced their copies while they still served. And a restarted node that could not reach its peers took over a live cluster.

**Cause.** Only a takeover looked for the nodes that it would give up, and it looked in `status`. A node that has not registered shows no
map, so `status` listed its config's founders. Those had all been replaced, and a node that was not listed counted as not running.

**Fix.**
- Both plans name each node that they leave out, with its client address from the map. `Admin::check_are_off` asks each for up to
  3 s, and the command refuses if one answers. An error, such as a refused password, counts as an answer. A node of a copy of the cluster
  does not, so that a drill can still be forced.
- `status` asks unregistered nodes for the members on their disks, and so finds the live cluster and its leader.
- The order carries the plan that was listed, and the leader, or the survivor, refuses it unless its plan is still the same.

**Cost.** Up to 3 s for each look, if a node's machine is silent. The operator must stop or connect such a node first. A paused
process, or one that the operator cannot reach either, still passes for dead: nothing can tell.

**Tests.** `tests/identity/forcing.rs`: `it_does_not_go_on_without_copies_that_answer_the_operator`,
`a_cut_off_node_whose_founders_are_gone_does_not_take_over_a_live_cluster` and `it_accepts_only_the_losses_that_it_listed`.
