# Three small faults in `WATCH`, Lua and `ACL SETUSER`

Rank 3. Fixed. **Found by** a tester of the clients' commands, a model.

**The login `watch` could write a key that it did not watch,** if a script left that key undeclared. See [X56](x56-watch-login-loses-a-watch.md).

**Four results of Lua were not Valkey's.** See [X35](x35-small-differences.md).

**A password could not be removed at one node just after another had added it.** That happened in 17 of 300 tries. `UserEditor::commit` returned an edit's error without asking whether its map was current.
It now commits an empty change first, which fails on old users. So even a mistyped rule needs a Raft leader to be refused as such.
The test is `a_password_that_one_node_has_just_added_can_be_removed_at_another`.
