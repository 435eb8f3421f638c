# Y24: a gateway goes by old passwords, or an old `watch` mode

Rank 2. Two of three parts are fixed.

**Found by** testers (models). A node that was down while the password changed came back with its old file, and the gateway took the withdrawn password again. A gateway kept the `watch` mode of its first node for life. And its links stayed logged in with an admin password that had been replaced in its file, so they were closed when the nodes withdrew it.

**Cause.** The gateway took the passwords of whichever node spoke last, and the mode once.

**Fix.** It keeps each member's last word, and goes by what most of them say (`uplinks/terms.rs`). The mode is taken the same way, for later logins.

**Cost.** During a change, a gateway takes the new password only once most nodes have it.

**Open.** A link does not log in again when the gateway's own file changes. When the old password is withdrawn the links close and open again, which ends subscriptions, as the loss of a link does. To avoid that, restart the gateways between adding the new password and withdrawing the old. A fix needs a new frame on the link, and there was no time for it.

**Tests.** In `tests/access/gateway_files.rs`: `a_node_that_returns_with_an_old_password_does_not_set_back_the_gateway_s` and `a_gateway_follows_the_nodes_watch_mode`. `a_gateway_logs_in_again_once_its_admin_password_has_changed` is expected to fail.
