# Three small faults in `WATCH`, Lua and `ACL SETUSER`

Rank 3. Open. No fix has been tried, and the causes come from reading.

**Found by** a tester of the clients' commands, a model.

**The login `watch` can write a key that it does not watch,** if a script in its transaction leaves that key undeclared. `note_queued_writes` knows only the declared ones. A fix would refuse such a write as the script runs. `the_watch_login_writes_no_unwatched_key_that_a_script_leaves_undeclared` is expected to fail.

**Four results of Lua are not Valkey's:** the numbers after `math.randomseed`, `pcall` of an error table whose `err` is false, line breaks in a `big_number`, and `cmsgpack.unpack` of 2^64 - 1. Each has a test in `seats/tests/commands/unlike_valkey.rs` that is expected to fail.

**A password cannot be removed at one node just after another has added it.** That happened in 17 of 300 tries. `UserEditor::commit` returns an edit's error without asking whether its map is current. A fix would confirm the revision first. It has no test.
