# `import` refused a source whose writes were paused

Rank 3. Fixed.

With `CLIENT PAUSE ... WRITE` on the source, `import` failed every time once any hold had run out. No release had this bug.

**Found by** the tester (a model) who tried to break [the check of the counts](k21-import-from-several-servers.md), which caused it.

**Cause.** The check took it that a scan deletes the overdue keys that it meets. A paused server hides them, and still counts them.

**Fix.** If `INFO` says that the server is paused, its keys with an expiry may be missing from the list. For a server whose `INFO` does not say, the error names the pause and another way to stop writes.

**Cost.** For a paused store of holds, the counts then prove little. That each connection reaches the same server is still checked, and a paused one takes no write.

**Test.** `a_valkey_whose_writes_are_paused_is_imported_although_it_keeps_overdue_keys` in `tests/import/doubts.rs`, which failed before.
