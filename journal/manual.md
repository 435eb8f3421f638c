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
