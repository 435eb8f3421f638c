# Nodes that came back on each other's addresses never started

Rank 2. Partly fixed.

If a few nodes trade addresses while most voters stay, each exits because the other still owns its address, until one is moved to an unused address first.
A cluster in which most voters have traded now starts on the operator's word.

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A registration is refused if the map has its address for another member, even a dead one. In a cycle nobody can go first.

**Fix.** A cluster whose new addresses include any of its old ones no longer counts as moved as a whole. Its moved voters then wait for [the operator's word](operators-word.md), and that
records all the addresses in one step.

**What remains.** With a leader there is no takeover. Letting a registration take a dead member's address would change how stored logs replay, so it needs a new command, and a rule for the member that is left with no address.

**Tests.** In `tests/identity/copies.rs`, `a_cluster_whose_nodes_have_all_traded_addresses_starts_on_the_operators_word`, and `two_nodes_of_five_trade_addresses`, which is expected to fail.
