# `found` on emptied founders served an empty cluster

Rank 1, narrowed. Found by a model, from reading. Every seat was then free.

**Cause.** Founders that have lost their disks, and reach no other member, have just what a new cluster has. No node can tell the two apart.

**Fix.** The operator's files can. `found` leaves `founded-<cluster id>` beside the password file or the CA's, also when it finds that the cluster exists. With that file there, a founding needs `--again`.

**What is left.** The command has no record if it is given neither file, runs with another copy of them, or cannot write there, as in a pod. It warns in the last case.

**Tests.** `emptied_founders_are_founded_again_only_on_purpose`. `emptied_founders_are_not_founded_again_by_an_operator_who_has_no_files` is expected to fail.
