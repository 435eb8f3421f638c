# K15: some cached replies are never invalidated

Listed in 0.8.0, and fixed.

**How it showed.** A client could cache the reply of a `SORT_RO` with patterns, of a script that reads undeclared keys or calls `KEYS`, or of a blocking `XREAD`. No change invalidated it.

**Cause.** The port registers the keys that a request names, before it sends it. The first two read others, and a node sends the third's later attempts.

**Fix.** Such a reply is invalidated right behind itself, under the keys that its request names (rule C1). The table finds the first two as it evaluates them. Outside database 0, a script that names no key invalidates every key.

Registering the other keys would not do: libraries find a cached reply by the keys of its request. Refusing would break clients that track every read, and cache none of these.

**Tests.** `a_reply_that_depends_on_keys_that_are_not_tracked_is_invalidated_at_once` and `a_script_that_names_no_key_and_can_read_any_invalidates_every_key`.

**Cost.** These replies are never served from a cache. The first two also invalidate their named keys for other clients. A tracked script builds a set of its declared keys.
