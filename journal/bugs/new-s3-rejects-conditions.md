# A backup fails with a bare 501 on an S3 server that rejects conditional writes

Rank 3. Fixed.

The manual said that backups work without conditional writes, which held only for a server that ignores the conditions. On one that rejects them every backup failed, and the error did not say why.

**Found by** an independent tester of the operator's tools (a model), on a mock server.

**Cause.** `head` is always written with a condition, and the answer 501 was passed on as any other. A drop's probe took it for a failure too.

**Fix.** `backup` says that the server rejects conditional writes, and what to use. A drop gets its usual refusal. The manual tells the two kinds of server apart.

Such a server still holds no backup. Writing again without the condition was not tried: one stray 501 from a proxy would then let a run overwrite a rival's `head`, on a server where drops are allowed.
A server that rejects conditions with another status than 501 gets its own words passed on.

**Test.** `a_server_that_rejects_conditional_writes_is_refused_for_that` in `tests/backup/bucket.rs`.
