# A command that had failed ran later, after its undoing

Rank 1. Fixed.

`rebalance --remove 7` failed in a cut, and the operator then ran `rebalance --cancel`. Node 7 was removed 8 s later. `drain` did the same.

**Found by** an independent tester of the promises, a model, with cuts that drop packets.

**Cause.** The kernel goes on resending what a closed connection held, and the receiver acted on whatever arrived. Entries in the Raft
log name the state that they are for, but the leader made the entry when the request *arrived*. Every hop was open to this: from the command to
a node, to a relay, and to the leader. So were forced elections and takeovers.

**Fix.** A command first takes a ticket from the leader (`crates/control/src/tickets.rs`), and carries it through every hop. The leader refuses
a ticket of another term, one older than a ticket that it has honoured, and one older than 5 s. A takeover takes one from the node that it asks,
and that node one from the first survivor, which also refuses if it has a leader by then.

| Option | Verdict |
|---|---|
| Reset abandoned connections | It cannot recall what a proxy or the network holds. |
| Name the map's version | Any failover or move refuses the command, so `--cancel` would seldom succeed. |
| Count commands in the map | It orders them, but changes the stored format, and a command that nothing follows stays live for ever. |
| Tickets | Chosen. A new leader refuses all the old ones, so they need no disk. |

The other requests that time out: `found` checks again that every founder is blank. Registrations name the incarnation that they replace, Raft's messages
their ballot, and `verify`'s marks their token. Requests between two nodes are now [numbered](k50-messages-out-of-order.md).

**Cost.** One more round trip for each command. One that meets a change of leader, or a concurrent command, may be refused, and says to try again.
A request sent by hand without a ticket takes one at the node, so its first hop is not covered.

**Tests.** `tests/identity/late_commands.rs` holds back the real command's request, for a removal, a drain, a forced election and a takeover.
`crates/control/src/tests/late.rs` covers a change of leader.
