# X49: phpredis takes the node's refusals for nil

Rank 1. Fixed.

**Found by** a tester (a model), with the manual's settings. Beside one cut-off node, 517 of 3,334 buyers were told that a sold seat was theirs. At a node with no free connection, all were.

**Cause.** phpredis returns `false` for an error reply, and also for nil, which in a hold means "it was free". Our own PHP test hid that by calling `getLastError()`, which the manual never mentioned.

**Fix.** For the phpredis logins, `Output` replaces each refusal and unknown outcome with a `MOVED` that has no address. phpredis cannot parse that, and throws. Commands' own errors stay Valkey's.

| Option | Judgement |
|---|---|
| Document `getLastError()` | Every call needs it, and forgetting one is silent |
| Send `CLUSTERDOWN` | `rawCommand` hides it, and that is the only way to send `SET NX GET` or `IFEQ`. It also claims that nothing was applied. |
| Close with no reply | From reading its source: if phpredis sees the close before it starts to read, it reconnects and waits out its timeout. Not built. |
| **`MOVED` with no address** | Throws at once, in `rawCommand` too, and nothing is resent |

**Cost.** The exception does not tell a refusal from an unknown outcome. Refusals with the code `ERR` are known by their words, which `port/phpredis.rs` lists, so a new one must use one of them, such as "limit".

**Tests.** `check_refusals` and `check_error_codes` in `tests/clients/php_answers.py`. No PHP test calls `getLastError()` now.
