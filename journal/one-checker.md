# One checker for chaos runs and the simulator

**The problem.** Each had its own model of the seat commands, its own 100 ms for a hold's end, and its own idea of which replies are allowed.
A fix for a wrong answer (`ec323120`) passed the simulator, was rejected by `chaos`, and was [undone](bugs/new-read-overtaken-by-its-write.md) for a release.

**The decision.** `testing/check` has each rule once:

| Module | Holds | Used by |
|---|---|---|
| `model` | What each command does and replies. It knows nothing of time. | Both |
| `expiry` | When a hold's end is early or late | Both |
| `replies` | The outcomes, and which refusals are allowed in a pipeline | Both |
| `search`, `seats` | Finding an order from outside, with each deadline known only as a span | `chaos` |
| `logged`, `collections` | Taking the order from the committed log, with exact deadlines | The simulator |

Each side keeps what only it can see. `chaos` keeps its file, its charts, its witnesses and its excuses for late answers. The simulator keeps its ledger, and the times in which its clock faults void a promise.

## Why there are still two ways to find the order

| Option | Why not |
|---|---|
| The search for both | A simulated partition has hundreds to thousands of requests, with many of unknown outcome. The search takes 128, and its work can double with each unknown write. It would also miss a change that no request made, unless a read saw it. |
| The log for both | `chaos record` judges a real cluster through its client port alone. |
| Only move both checkers into one crate | They could still disagree. |

These were judged on paper. `testing/check/tests/agreement.rs` gives both ways the same right and wrong histories.

## Is it as strict?

The model of `chaos` was rewritten, since it had mixed the commands' meaning with the guessing of expiries. It now tries the sets of holds that may have ended, smallest first, and runs the shared model on each.

| Comparison with the old checker | Result |
|---|---|
| Sections of two new recordings and one of format 1, cut short at random and with one or two replies, times or lifetimes changed | The same verdict on all 252,000, of which 148,374 were illegal |
| The 36 known histories | Pass, unchanged |
| Simulator seeds 0 to 2,499 | The same output: every count of coverage, and the one seed that then failed |
| 16 mutations of rules W4 to W7, W9, T2 and I2, before the collections joined the model | All noticed, 15 by seed 98 and one at seed 435 |

It is stricter in two corners that those runs did not reach: a `SET IFEQ` or `DELIFEQ` can no longer succeed on a free seat, and a reply of the wrong kind for its request is illegal.

**Cost.** `chaos check` takes 1.0 s of CPU for 687,000 requests, where it took 0.8 s (one run each, in the dev profile).
