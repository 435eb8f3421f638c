# Slewed clocks, and oscillators that drift

Fixed. [cluster-time-rules](cluster-time-rules.md#when-most-wall-clocks-are-set) describes the result. Models did all of this work.

## The problem

The steady clock counted on `CLOCK_BOOTTIME`, which we took to be out of NTP's reach. It is safe from steps, but Linux slews it with the wall clock.
chrony slews by up to a twelfth. With three clocks that were 2 s slow, holds of 20 s ended after 18.5 s, and `status` said `healthy`.
Neither the simulator nor `chaos` could slew a clock, and the one test of a fast clock used only a minority.

`CLOCK_MONOTONIC_RAW` is never slewed. But it stops in a suspend, and it has the oscillator's whole error, which is tens of ppm.

## The design

The monotonic clock is `RAW + (BOOTTIME - MONOTONIC)`. The difference is the time spent suspended. To the rest of the code, a slew is then a row of small steps.

Every 10 s, a steady clock moves up to 1 ms toward the time that most wall clocks have reached. That is 100 ppm, or 60 ms in a hold of 10 minutes.
If too few answer to outvote a wrong clock, it moves toward its own wall clock, unless that is further off than drift explains.
The allowance adds up while a process is paused or stopped, so one that starts after a day takes up to 8.6 s of drift, and no larger step.

The other members make up for an oscillator that is slower than that. An independent tester, a model, found that beside a dead node they could not, and `TIME` was soon refused.
We tried letting a node in a bare majority keep up with the others, while they and its own wall clock were at most 60 ms ahead. The tester then slewed all clocks, and holds ended early
by the whole slew, 1.25 s in 15 s. Probably each node saw the other a rounded millisecond ahead, so they pulled each other up. That is undone, and the refusal stays.

| Option | Why not |
|---|---|
| The raw clock alone | At 50 ppm slow, the lag would rise every 20 minutes, and an `EXPIREAT` a year ahead would be 26 minutes late. At 50 ppm fast, time would keep going back, and each time a backup loses some moments. |
| Follow `CLOCK_MONOTONIC` within 100 ppm of the raw clock | It has the same bound. But it sees only slews, so it never takes up a step that is too small for the lag, or what short freezes lose. |
| Read NTP's frequency with `adjtimex` | chrony slews by changing that same frequency. |
| Learn each oscillator's rate | A long, slow slew would be learned too, and it is more state to keep across a restart. |
| Move toward the node's own wall clock | With right clocks 50 ms apart, the latest would creep ahead and be set back by the others about once a minute, for ever. |
| Allow 500 ppm, as NTP does | A slew could then take 300 ms from a hold of 10 minutes. |

These were rejected on paper.

A wrong guess: that the four readings would need a retry loop, since a thread can be preempted between them. If the raw clock is read first, a delay before
`BOOTTIME` only adds time that has really passed. So the sum is always a time within the call, and never goes back.

Another: that slewing clocks would be enough for the checkers to see the fault. Neither the simulator nor `chaos` did, since their buyers replace a hold within a fraction of a second.
`chaos` now times one hold of its own across the fault, and the simulator compares cluster time with true time before and after each storm.

## Cost

Each reading is four calls of `clock_gettime`, where it was two. During a fast slew forward the lag rises about once a second, and `TIME` waits for each rise.
During a fast slew back, cluster time goes back in steps of 30 ms. Steps of 5 ms, as before, would come every 60 ms, and a backup cannot finish a survey across one.
Either way a backup has few moments to restore from that time.

## Tests

`a_slew_forward_of_most_clocks_moves_no_hold` in `tests/surroundings/clocks/slews.rs`, `an_oscillators_drift_is_made_up_for_and_a_slew_is_not_followed` in the node crate,
`chaos --kinds slew-all`, and the simulator's slews, suspends and drift. No test suspends a real machine, or runs a real NTP daemon.
