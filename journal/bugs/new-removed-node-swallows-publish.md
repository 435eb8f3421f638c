# A removed node confirmed messages and delivered none

Rank 2. Fixed.

For up to 10 s after `rebalance --remove`, the removed node answered `PUBLISH` with a count, and no other node's subscriber heard it. Its own subscribers heard nothing from the others.

**Found by** a tester (a model): 114 of redis-py's 817 messages were lost, with no error. With TLS on the links they got `TRYAGAIN` instead. No release had it.

**Cause.** [Commands with no key](k38-keyless-commands-moved.md) are served at any node, and a removed one runs on to redirect its clients. The others take no broadcast from it.

**Fix.** A removed node redirects such commands, closes its subscribers and refuses new ones.

Our first try named slot 0 in the `MOVED`, as 0.3.0 does. redis-py then raised `TTL exhausted`, there too: it sends a `PUBLISH` to its channel's slot until it is told that this very slot has moved.
So the reply names the slot of the first argument. The tester's script then lost none of 829 messages, and had no error.

**Test.** `a_removed_node_sends_publishers_and_subscribers_away` in `tests/routing/redirections.rs`, which fails without the fix.
