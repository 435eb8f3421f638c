# Beside a dead node, `TIME` can stay refused though the wall clocks are equal

Rank 3. Partly fixed.

While a node is down, a step of the other wall clocks by 60 to 90 ms can leave `TIME` and absolute expiries refused until it returns. `status` says so.

A tester, a model, found it. Node 2 was dead, and node 1 restarted 50 ms ahead of node 0. Both wall clocks were then set to 75 ms ahead of node 0's.
`TIME` was still refused 8 s later, and `status` said nothing of clocks. A step of 100 ms was served. 0.3.0 does not refuse.

## Cause

A node counts leads from the earlier steady clock, so both are 75 ms, and the lag is in doubt. With a member missing, the controller counts from each node's own.
The lesser lead is then 25 ms, too small to raise the lag. Counting from the earlier one there too [lets one wrong clock lengthen every hold](new-restarts-beside-a-dead-node-end-holds.md).

## What changed

`status` names the refusal. What is served is the same. `status_says_why_equal_wall_clocks_convert_no_unix_time` in `crates/node/src/time/keeper/tests.rs`
shows the refusal and the words.

`equal_wall_clocks_convert_unix_times_beside_a_dead_node`, beside it, is expected to fail.
