# When an election may be decided

The rule is `Votes::is_decisive` in `crates/cluster`. It departs in three places from F7 as
first worded. [The architecture](../docs/architecture.md#failover) states the rule as it now is.

## The problem

With one node dead for long, restarts of the other two must not strand partitions. F7 first allowed one
proven copy to decide if it holds the last published branch and that epoch could commit nothing
without it. That leaves two gaps: both survivors restart, so neither is proven; or the new active
dies before anyone has logged its branch, so nobody holds it.

## The rule

The map keeps, per partition, the *witnesses*: an epoch `since` and the copies that have counted
from then on. Readmitting a copy adds it. Publishing an epoch that drops one resets `since`.
Everything committed from `since` on is on a majority made only of witnesses, and a log with a
branch from `since` on has everything committed before.

A set of copies is *covered* if each majority drawn from it has a member that answered and has
forgotten nothing: it is proven, or the whole set answered and at most one disk has forgotten.
An election is decided when all the copies are covered (this is F4), or when the witnesses are
covered and some answer has a branch from `since` on.

The departures:

1. **Two unproven witnesses are enough.** Each commit is on both, so one forgetful disk loses
   nothing. The third copy was excluded, and waiting for it would add no commit.
2. **Any branch from `since` on will do**, not only the last published one.
3. **An epoch that could not commit is not published.** A majority must answer, proven or not.
   Publishing earlier serves nobody, and would leave an epoch that depends on an excluded copy.

## Numbers

In the crate's model: three nodes, one killed for good, then three restarts of random survivors at
most 150 ms apart, with a fifth of all messages late, lost or repeated. The count is of runs that
were serving 2 s later. The variants were temporary edits to the rule.

| Rule | Serving, of 500 |
|---|---|
| F7 as first worded | 293 |
| With departure 1 only | 473 |
| With departure 2 only | 295 |
| With both (kept) | 499 |

The last run of the 500 was not stranded: it was sampled in the middle of a handover.

## Evidence that it is safe

`tests/cluster/random.rs` runs the real map and coordinator against model copies, with crashes,
cuts, stalls, moves, cancellations, leader changes, lost and repeated commands, and one old or empty
disk at a time. It checks each commit, and each new active's log, against all earlier commits.
30,000 seeds ran clean; `CONTROLLER_SEEDS` sets the count. The model has no aborts, snapshots, reads or unsynced
writes.

Each rule was then broken on purpose:

| Break | Caught by |
|---|---|
| Unproven copies count as proven | The random model, and scenarios |
| No check for a branch from `since` on | The random model, and scenarios |
| `since` is not reset when a witness is dropped | The random model, and scenarios |
| A readmitted copy is not a witness | The random model |
| Answers from an earlier epoch count | The random model |
| Registering raises no epoch | The random model, and scenarios |
| Rank is the seqno alone | A scenario |
| Steps ignore their epoch | Nothing at first; a scenario was added |
| The old copy is dropped before its replacement is in step | Nothing at first; a scenario was added |
| `since` is not reset when a joint phase ends | Nothing |
| Progress from an earlier epoch counts | Nothing |

The last two look redundant. A joint phase ends only after its branch is committed on the new
witnesses, and an active's election answer replaces its old progress. Both checks were kept.

## A wrong guess

The model first demanded that every run heal by itself, and one did not. A copy that is still empty
because it was never filled looks like a wiped one, so with one real wipe F4 sees two empty copies
and waits. That is the rule working. The test now allows a wait only when two disks really are
empty, forces that election, and still requires that no commit is lost.

## Forcing

Shrinking a forced partition to the copies that are left would acknowledge later writes on one disk.
So absent copies are replaced by live nodes with empty copies, and the set shrinks only when there
are none to take. It grows again when nodes return.
