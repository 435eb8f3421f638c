# `found` uses up a token (rule N1)

## The problem

Founders that have lost their disks have just what a new cluster has, so only something outside them can refuse a second `found`.
0.7.0 left a record beside the password file, and took a missing record for "go ahead". With another copy of the password, or in a pod, whose secrets are read-only,
there was none: 20 of 20 seats were sold twice.

## The decision

Invert it. `init` writes a token, and founding uses it up. Every way to lose a file now ends in a refusal.

| When the token goes | Interrupted before the founding | Interrupted after it | |
|---|---|---|---|
| After the founding | Repeats | The token stays, and founds emptied nodes one day | Only for `dev` and the tests' launcher, whose nodes die with them, and which ask again at every start |
| Before it | Needs `--again` | Safe | No. A closed port between two founders would teach the operator to give `--again`. |
| Before it, and put back after an error | Needs `--again` | Unsafe: after most errors the founding may still succeed | No |
| Tied to the founders' processes before it, and removed after it | Repeats, unless a founder has restarted | Safe | Chosen |

A running founder remembers its cluster. So if the very processes on which the token was spent are still blank, nothing was founded. `status` gained a random `process_id` for that.
The ids are read before the last check that all are blank.

**In a pod** the token is moved into the pod's memory, and `found` uses it up there. One that was put in a secret cannot be written to, so it founds nothing.
`rm founding-token && kubectl exec ... found --again` is shorter, but puts `--again` in every operator's history.

**Configs that `init` did not write** need a token too, which is a file with the cluster's id.

**A cluster with no password** at first needed no token. It can listen only on loopback, so it is a trial on one machine, and refusing breaks every script that writes three configs and runs `found`.
But the exception was also the only way left to free every seat with no flag, and it was keyed on what the operator gave, so it is gone. Three of our own scripts gained `--again`, which 0.7.0 takes too.
We rejected a record in the user's home folder, since such scripts reuse one cluster id.

## What is left

- **A copy of the token** that was taken before the founding is as good as the token.
