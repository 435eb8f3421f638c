# A script that read streams from disk overwrote the heap

Rank 1. Fixed.

With no fault, `XINFO STREAM FULL` or `XREAD` in a read-only script crashed nodes. Before that, stored keys could read as missing.

**Found by** a tester of commands, a model.

**Cause.** An attempt that lacks blocks writes an array's length and then fewer items, so each later item nested one level deeper. The bridge to Lua assumed eight levels, and wrote past Lua's stack.

**Fix.** The bridge is safe for any bytes: it reserves stack for each level, stops at 64, and believes no length that the bytes cannot hold. And a script is given no malformed reply.

| What a script gets in place of one | Verdict |
|---|---|
| A right one from every handler | Each would have to count before it writes, and one mistake would bring the bug back. Not built. |
| Nothing: it stops there | It finds one block an attempt, which [has failed before](../reads-from-disk.md#scripts-that-pop). |
| **An empty array** | Kept. The script goes on to find its other blocks, and its result is dropped. |

**Cost.** An attempt that lacks blocks parses each reply once more.

**Tests.** `a_script_reads_streams_from_disk_as_from_memory` and `no_reply_of_a_command_harms_the_interpreter`.
