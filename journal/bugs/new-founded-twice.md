# `found` on emptied founders served an empty cluster

Rank 1, fixed for every cluster that has a password. Found by a model, from reading. Every seat was then free.

**Cause.** Founders that have lost their disks, and reach no other member, have just what a new cluster has. No node can tell the two apart.

**First fix.** `found` left `founded-<cluster id>` beside the password file. With another copy of that file, or in a pod, it had no record and went ahead.

**Fix.** `found` [uses up a token](../founding-token.md), and refuses with none.

**Tests.** In `tests/identity`: `emptied_founders_are_founded_again_only_on_purpose`, `emptied_founders_are_not_founded_again_by_an_operator_who_has_no_files`, and the three after it.
