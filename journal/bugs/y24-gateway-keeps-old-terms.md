# Y24: a gateway goes by old passwords, or an old `watch` mode

Rank 2. Fixed.

**Found by** testers (models). A node that was down while the password changed came back with its old file, and the gateway took the withdrawn password again. A gateway kept the `watch` mode of its first node for life. And its links stayed logged in with an admin password that had been replaced in its file, so they were closed when the nodes withdrew it.

**Cause.** The gateway took the passwords of whichever node spoke last, and the mode once.

**Fix.** It keeps each member's last word, and goes by what most of them say (`uplinks/terms.rs`). The mode is taken the same way, for later logins.

**Cost.** During a change, a gateway takes the new password only once most nodes have it.

**Its own password.** A link logged in once. Now the gateway reads its file every second, and gives each node the password in a frame on the open link. A node takes it only if it is an admin's, and is given it again whenever its own passwords change. New links would have done without a frame, but they end subscriptions.

**Tests.** In `tests/access/gateway_files.rs`: `a_node_that_returns_with_an_old_password_does_not_set_back_the_gateway_s` and `a_gateway_follows_the_nodes_watch_mode`. So is `a_gateway_logs_in_again_once_its_admin_password_has_changed`.
