# Setting slow clocks right in a rolling restart, beside a dead node, ends holds early

Rank 1. Open.

If most clocks are slow and one node of three is down, setting the other two right and restarting them one by one ends holds early by the clocks' error,
even with clean stops. `status` warns of it, and [the docs](../docs/time.md#clocks-that-are-apart) give a safe order.

A tester, a model, found it by doing what `status` advised. Three nodes were 300 s slow, and node 2 was dead. Node 1 was set right and restarted, then node 0.
All 20 seats were sold again, 25 s into holds of 240 s. With node 2 up, none was. 0.3.0 does the same.

## Cause

Node 1's step alone is a minority's, so the lag stays, and its new steady clock takes the step up. Once node 0 is set right, only it shows a lead:
`wall_lead` counts from the earlier half only if all peers answer. The lag is never raised, and node 0's restart drops the last steady clock with the old time.

## What changed

Only the advice. It told the operator to restart, and named no risk. It now says to bring a node back first, with its clock as it was, and what
a start with the later time can cost. "As it was" matters: if node 2 returns set right, it and node 1 outvote node 0, and the holds end as well.

The expected-failure test is `slow_clocks_that_are_set_right_in_a_rolling_restart_end_no_hold` in `tests/surroundings/clocks/doubt.rs`. It also checks the warning.
