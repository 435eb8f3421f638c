# After plain kills, an idle node with a small limit stays full

Rank 2, fixed. A tester, a model, found it. 0.6.0 has it too.

**How it showed.** With a `memory_limit` of 16 MiB and 8 table threads, nodes were killed and restarted under a mixed load. Two then held 405 and 415 MiB, over their ceiling of 404, with 3 and 11 MiB in their tables. They were still full 45 s after the load had ended.

**Cause.** Only the thread that owns one of mimalloc's pages can free it, even after others have freed all its blocks. Threads that sleep never did, and a full node gives them no work.
A probe had each thread of three idle nodes collect its pages. The 26 to 32 threads that read the disk gave up 75 to 184 MiB, the 20 or so table threads 27 to 54 MiB, and all others 29 to 46 MiB.

**Fix.** When a node wants its free memory back, it also wakes its read threads and table threads, at most twice a second, and each frees its empty pages. No bound has changed.

**Cost.** Those wake-ups, only while memory is being given back. Their effect on speed was not measured.

**Not done.** The other threads, which are few, keep their pages. After the probe each node still held about 185 MiB, which was not traced. For a node at its ceiling, `status` still names the `memory_limit`.

**Test.** `sleeping_threads_give_up_the_pages_of_blocks_that_others_have_freed` covers the read threads. Only the tester's load has shown the whole fix on real nodes.
