# A backup to an S3 prefix with a backslash could not be read

Rank 3. Fixed.

On SeaweedFS the first run succeeded, and the next run and `--check` called the backup damaged.

**Found by** an independent tester of the operator's tools, a model, once. Ten other odd prefixes passed.

**Cause.** The backslash is sent escaped, and the server stores it as a slash, and then lists nothing under the prefix. A second tester (a model) restored such a backup by writing the slash.

**Fix.** `backup` and drops refuse such a prefix before they write. Reading is still allowed, since a backup on another server may be sound.

**Cost.** Such a sound backup needs a new place to go on.

**Test.** `a_prefix_that_a_url_would_shorten_is_refused`, in `tests/backup/bucket.rs`, fails without the fix.

The same tester saw `backup` go on after a forced election on old data folders. That is how it treats any forced election, and the manual now says so.
