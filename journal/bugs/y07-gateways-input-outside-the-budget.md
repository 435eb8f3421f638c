# Y7: gateways' input is outside a node's budget

Rank 2, fixed. A tester, a model, found it. Observers' input was the other half of that report.

**How it showed.** 96 clients pipelined writes of 1 MB through six gateways. A node took up to 955 MiB, against a bound of 595, with 19 MiB of data.

**Cause.** Each gateway thread's link could hold 64 MiB of open requests and unsent replies, and a frame of as much that was still arriving. Nothing added the links up.

**Fix.** A link is charged to the clients' budget, for its input, its open requests, their likely replies, and unsent replies that have no reservation.

- Links take freely up to half of the budget, and a quarter is theirs whatever clients hold. Past that each has an even share of an eighth. So gateways alone never put direct clients on rations.
- A long frame gets all its room before it is read, in turn. Otherwise halves of frames could fill the budget with none able to end.
- Unsent output cannot be held back by not reading. If it overdraws the budget, the link with the most is closed.

**Test.** `gateways_that_send_long_requests_at_once_share_a_nodes_budget`. Without the fix the node held 458 MiB. The tester's case now peaks at 335 MiB.

**Cost.** What a node does not read waits in the gateway, and that link's other requests and pings wait behind it.
