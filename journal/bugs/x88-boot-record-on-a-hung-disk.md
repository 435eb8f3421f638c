# X88: a boot record on a hung disk blocks the link thread

Rank 3, open. A tester, a model, found it.

**How it showed.** A node kept its boot record beside its data, as those of `dev` do. That disk hung during a move, and an answer took all 8 s of the hang.

**Cause.** The link thread writes the record, since no answer may leave before it has. The default folder is in memory.

**Not tried.** Another thread could write it, while the link thread holds back what depends on the write.

**Test.** `a_boot_record_that_hangs_does_not_stop_the_links` is expected to fail.
