# Y21: a gateway keeps the users that a recovery or old folders took away

Rank 1. Fixed.

After `recover`, after all nodes went back to old folders, and after a move to a restored site, a gateway served users and functions that the cluster lacked. With old folders it also kept its old routes.

**Found by** three independent testers (models).

**Cause.** The port took only users with a higher revision, and the gateway only charts with a higher version. Both can fall.

**Fix.** The port takes whichever users its chart has, and programs name them by a digest, so the nodes check them. A gateway forgets its version when a node's has fallen, or when it has had no link. See [the design](../one-order-of-rules.md).

**Cost.** After losing all its links, a gateway may follow a node that is behind until a second answers.

**Test.** `a_gateway_follows_a_cluster_that_has_gone_back_to_old_folders` in `tests/gateway/edits.rs`.
