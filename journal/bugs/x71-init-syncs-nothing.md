# X71: `init`, `certs` and `dev` synced nothing

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** A power cut 6 s after `init` left 19 of its 20 files empty on a real ext4, the CA's key and both passwords among them.

**Cause.** They wrote in place with no sync. Five other places each had their own draft, sync and rename.

**Fix.** One function, `braidstream_durable::replace`, does that for all. A replaced config or key keeps its owner and its group's access, and a link to it is followed, as before.

Each file is atomic, and a set of them is not: a cut in the middle of `certs reissue` can leave a new certificate beside an old key. Running it again mends that.

**Cost.** Two syncs a file. Replacing one now needs leave to write in its folder.

**Test.** `init_and_certs_sync_all_that_they_write`.
