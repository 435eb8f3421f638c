# K48: after 64 missed elections, rollback is not exact

Open. It is from the list of known bugs of 0.8.0.

**How it shows.** A follower that has missed over 64 elections of a partition starts it afresh, and a standby stops until `--accept-data-loss`. No write of the cluster is lost, and each says what it does.

**Cause.** A copy remembers 64 branches.

**What was weighed.** Nothing was built.

| Option | Against it |
|---|---|
| Keep more | It moves the limit. Every checkpoint, position and stream's opening carries the list, for each partition. |
| Keep every second old branch, and so on | A follower knows only its own last 64, so one that was forgotten has nothing in common again. |
| Derive each tag from the one before | Checking an old tag needs every branch in between. |
| Keep all in a file beside the log | It would work, but is a new format that moves and mends must carry. |

**Test.** `an_observer_that_lost_nothing_goes_on_however_many_elections_it_missed` is expected to fail.
