# One slow wall clock delays or refuses holds, with all nodes up

Rank 2. Partly fixed.

While one wall clock of three is behind, new holds wait for the slower link, and a cut link stops the holds of one node or two. With two nodes, all wait or are refused.
`status` says so, and setting the clock right ends it.

A tester, a model, found it, with node 1's wall clock 90 s slow. With 100 ms each way to node 2, holds on the other nodes took 301 ms, against 1 ms.
With only the link between nodes 0 and 2 cut, 61 of 100 were refused. `status` said "holds are not affected". 0.3.0 served them.

## Cause

A hold starts only once most members agree by both of their clocks, since a wall clock that is behind may be one of most that were set back.
That keeps holds from lasting too long. Beside one slow clock of three it needs both other members. The refusal is that rule's price, and stays.

## What changed

Only the words. A skewed node's problem says that requests may be slower, or refused after one more fault. Where only wall clocks differ, `status` says
which node has the one that is behind, and advises no restart. A node that only hears that clock is still labelled `skewed`.

`status_says_whose_wall_clock_is_behind_and_what_that_costs` in `crates/node/src/time/keeper/tests.rs` shows the refusal and the words.

`a_hold_starts_beside_one_slow_wall_clock_without_the_third_answer`, beside it, is expected to fail.
