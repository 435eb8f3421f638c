# Hidden channels count toward a user's limit

Rank 1. Fixed. **Found by** a model's reading of the fix of X65, which brought it.

**How it showed.** A user with 200 rules got `NOPERM` for `PUBSUB CHANNELS` once another client had subscribed to a long name that the user may not know.

**Cause.** All the names of a listing shared one limit on work, so that no port thread would stall.

**Fix.** Any limit on that sum tells of the hidden names, and so there is none. A named user's listing runs on a thread of its own, which gives each user 5 ms in turn. It stops when its connection closes.
Each name keeps the limit that `SUBSCRIBE` has for it.

**Cost.** Such a listing cannot be queued in `MULTI`, and its pattern has at most 1 KiB, like that of `KEYS`. Its duration still depends on the hidden names, as a scan's does.

**Test.** `hidden_channels_do_not_change_a_users_list_of_channels`.
