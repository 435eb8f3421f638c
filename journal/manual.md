# A short manual

**Problem.** The manual had grown to 30 pages and 79,000 words, since each fix added its own clause. A model that read it as a newcomer could not follow it: it gave thresholds before purposes, used words of its own, and mixed the figures of three releases.

| Option | Result |
|---|---|
| Shorten the sentences | Earlier releases did that. It made them cryptic, and the pages grew again. |
| Write new pages, for what a reader wants to do | Chosen: 14 pages, with a limit of 30,000 words together with the README. A model wrote them. |

A fact stayed if a user would act differently for it. The pages say "majority", "clock offset" and "repair", while commands, keys and metrics keep their names.

Most of the saving is not deletion. These parts moved, unchanged but for their links:

| What | Where |
|---|---|
| Thresholds, and the lists of the simulators' faults and checks | The end of each decision's entry, under "In detail". They describe one commit, and the code is what counts. |
| The clauses of the long rules | [rules-in-full](rules-in-full.md) |
| Figures of earlier releases | [earlier-performance](earlier-performance.md), [separate-servers](separate-servers.md#the-figures-of-060) |
| The small known issues | [bugs](bugs/README.md#open-issues) |
| The protocol's example frames | [Beside their test](../testing/peer/example-frames.md) |
| Recipes for job queues without a gateway | [BullMQ](../examples/bullmq), [Celery](../examples/celery) |

Flags are left to `--help`, and an embedder's optional methods to `cargo doc`. The changelog went from 13,000 words to 3,500. It keeps the tables of formats and the upgrade steps, and lost the lists of old fixes, which have their reports in [bugs](bugs/README.md).

**Found while writing.** A cluster folder from 0.7.0 or earlier has no `gateway` folder, and no command makes one. The changelog has the steps by hand.

## An operator's trial

A model that had not seen the code followed the manual alone, on loopback addresses and without systemd, Docker, Kubernetes or S3. It deployed three nodes with TLS and a gateway, sold 710 seats with redis-py, and lost a disk. It then took a backup and restored it, added and removed nodes, and made users.
By the changelog it upgraded a cluster of 0.7.0 with 300 seats, and added a gateway. Every seat was right after each step. After reading the source, it also ran a standby's switchover and takeover between two CAs.

| Where it had to guess, or was misled | The manual now |
|---|---|
| The changelog's `certs reissue gateway` failed, since it lacked `--dir`. | Has the whole command |
| Nothing said how to choose ports. | Gives `HOST:PORT` and the other ports' offsets |
| A balancer cannot reach the gateway's `/ready`, which `init` puts on loopback. | Says to give `--public-metrics` |
| After a removal the gateways still name the old nodes, and one that knows only those never starts. | Says to update `--node` |
| Changing a rack meant editing `[[members]]`, which another page forbade, and also needs a restart. | Has the steps |
| The example user could not run the scripts for seats, and its line needs quotes in a shell. Nothing said how to use a saved `ACL LIST`. | Has a whole command, and the way back |
| The example of adding one node leads to `CANNOT LOSE rack a`. | Warns of that |
| A healthy cluster had a node with no actives. | Says that this can last 32 s |
| The standby's commands left out five flags. With only the two that `promote` was said to need, it could not stop a source with another CA. | Keeps the flags in shell variables, and names the others |

It also reworded about 70 sentences that it could not follow at first reading, and added "member", "leader", "stream" and "listing" to the terms. The pages grew by about 300 words, net of the repetitions that it cut.

**Left as it is.** "Snapshot", "move", "fence" and "stream" each have two meanings, which only the context tells apart. The rules in the architecture page are too terse to read without the code.
