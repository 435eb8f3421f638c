# The admitted risks, one by one

At 0.2.0 the journal and the manual admitted many risks, and several checks had been loosened to fit them. An auditor, a model, went through each against the code
that followed 0.3.0. It wrote none of the earlier fixes or checks. What it changed itself is marked *here*, and nobody else has checked that.

**Ran** means an experiment on real processes, one or two runs each. The rest is from reading the code and the named tests, which were not run again.

## Lost data or wrong answers

| Risk | Verdict | Why, or the test |
|---|---|---|
| Two backups write to one place on an S3 server without conditional writes | [Fixed](bugs/new-two-followers.md) *here* | Ran: with a drop, it destroyed the backup |
| An original starts again before its moved copy has registered | [Fixed](bugs/k46-twin-votes.md) | `a_moved_voter_that_the_others_need_waits_for_the_operators_word`. Ran, with one peer beside each: neither side granted a seat, and the cluster healed. |
| A refused `WATCH` leaves `EXEC` unguarded | [Fixed](bugs/k33-watched-exec-is-resent.md) | `a_transaction_whose_watch_was_refused_fails`. [A change of connection](bugs/new-watch-left-behind.md) is another bug. |
| A survivor's disk goes back to before a takeover | Safe while the lost nodes stay off | Ran with 1 and 2 survivors, grown or not: the node was refilled, and no seat was lost |
| The same, and the lost nodes are switched on | No fix | That disk has forgotten whom it gave up, so they cannot learn it there. Ran: they granted 2 and 64 of 64 held seats before another node reached and stopped them. With the disk current, none. The restored node exited once, and healed at its next start. |
| `found` on emptied founders that reach no other node | No fix | Their disks, configs and network are exactly a new cluster's. `a_cluster_founded_by_mistake_does_no_harm_to_the_real_one` |
| Most wall clocks step while half of the nodes are down | No fix | A step of an hour and an hour's outage leave the same clocks and disks. Steps with most nodes up are [fixed](bugs/k01-restart-after-a-step.md). |
| `SCAN` of each node in turn misses a partition that moves between two scans | [Fixed later](listings.md) | Each node saw a whole, undisturbed scan, as on Valkey. A library is now refused. |
| Damage to the log's last frame looks like a torn write | No fix, and no loss | The bytes are the same. It is one disk that forgets, and no copy counts after a start until it has caught up. |
| A follower that crashes or falls behind loses some moments | No wrong answer | Nodes keep no more, or a follower could hold writes back. `a_later_run_adds_what_changed_and_a_moment_between_runs_is_refused` |
| The guard on a tenure's opening had no test | Gone | It went with the redoing of refuted holds. Both conditions that are left in `Gates::review` have a mutation, and neither is called redundant. |
| `status` was healthy while it counted a quarter of the keys | Fixed | Keys are counted when a gate opens. Ran: after three restarts of all nodes, with 4,096 partitions, the count and `DBSIZE` were right at once. No test names it. |

## Hangs, lateness, memory and access

| Risk | Verdict | Why, or the test |
|---|---|---|
| Answers of over 2 s after a power loss; gaps of 1.6 and 2.2 s in a stutter; an election of 3.9 s | [Open](bugs/k73-unexplained-pauses.md) | None repeats on demand |
| p99 beside a sick node is not shown to stay under 20 ms | Open, as [a missed target](earlier-targets.md#speed) | It needs a quiet machine |
| Clients that never read hold up a large reply | [Fixed](bugs/new-unread-replies-block-large-ones.md) | Ran |
| A waiting move keeps its target | [Fixed](bugs/new-rebuild-keeps-full-target.md) | Ran |
| A few stuck tables hold up a node's acknowledgements | [Fixed](bugs/new-stuck-tables-stop-acknowledgements.md) | A test |
| A crowd of costly connections delays newcomers | Open, with [the other crowds](bugs/k74-crowds.md) | A connection's cost is unknown until it has run once |
| A voter of three restarts just after another's death | [Partly fixed](bugs/k52-restart-after-a-death.md) | That entry shows why the rest has no safe fix |
| Small partitions wait behind a huge snapshot | [Fixed](bugs/k62-failover-behind-a-move.md) where commits wait | `a_failover_does_not_wait_behind_a_move` |
| A snapshot starts again after a long cut, a restart or a new active | No fix | The frozen image is gone, or would keep memory without bound. It costs only time. |
| A copy that takes under 8 MiB/s stays behind | No fix | The only remedy is to slow its partition to a sick node's pace. `status` is not healthy meanwhile. |
| `OOM` below the limit during a compaction or an image | No fix | The memory is in use, so the write must wait, fail or pass the bound. It waits first. |
| A long pipeline is dated by the start of its wait | No wrong answer | The client's own requests get `TRYAGAIN`, unrun. `requests_that_were_held_back_are_dated_from_when_they_came` |
| A distant node is slow for good; three that turn slow together keep their actives | No fix | The first looks just like late packets, and the second like a costly partition, whose cost would move with it |
| A non-voter hears of removals only from the leader | No harm found | Until then it is not registered, so it serves no stream, and the map then closes that certificate's links |
| An open connection outlives its CA | By design | Closing links would abort writes. After a leak the manual says to restart the nodes. |
| A follower is 2.8 s behind when a node falls silent | A missed target | No promise bounds it |
| Compaction at 200 GB; Miri and ThreadSanitizer; the Go and Java libraries | Still not tried | |

## Promises that had been weakened

| The weaker words | Verdict | Why, or the test |
|---|---|---|
| Holds may last longer after a freeze or a leap, in doubt, or with a node down | Restored: 100 ms both ways, or a refusal | `a_freeze_or_a_leap_excuses_no_hold`, `a_slow_wall_clock_keeps_no_hold_past_its_time` |
| An unacknowledged hold has no promised length | [Restored](bugs/k04-inherited-short-hold.md) | `a_frozen_node_that_dies_before_it_hears_the_time_leaves_no_short_hold` |
| An absolute hold may end early after a step back | [Restored](bugs/k03-absolute-hold-after-step-back.md) | `an_absolute_hold_is_not_judged_by_an_answer_from_before_a_step_back` |
| `TIME` in a script is refused; holds are `AMBIGUOUS` for 4 s | [Restored](bugs/k13-script-time-on-slow-links.md) | `a_script_is_told_the_time_over_slow_links`. Nothing unconfirmed is logged. |
| Actives return after 64 s | [Restored](bugs/k55-actives-return-late.md) | `however_often_a_node_has_died_its_actives_are_back_in_33_s` |
| A twin votes after 30 s; a founding can split; a non-voter's map is late | Restored: [the first](bugs/k46-twin-votes.md), and [the others](bugs/k60-split-founding-and-late-map.md) | `two_attempts_to_found_end_in_one_cluster`, and those entries' tests |
| A founder must still be a member for a cluster to move | [Restored](bugs/k57-founders-move.md) | `a_cluster_with_no_founder_left_moves_once_its_configs_list_its_nodes` |
| phpredis 5.3 crashes | [Partly fixed](bugs/k40-phpredis-crashes.md) | The fault is the library's |
| `TIME` can go back | No fix | It means the time on most wall clocks, and they can |
| A stale read shows an overdue key | No fix | A replica that hid it by its own clock could show a seat free whose hold had been confirmed |
| Stay 5 ms after a write that a restore should have | No fix | Right clocks differ by that much |
| `chaos record` fails beside millions of other keys | A limit of the checker | It fails, and never passes wrongly |
| The simulator's long run fell from a million seeds | Still so | It is 150,000, on `768f668` |

The weaker words on `OOM`, newcomers, a stutter, a restart of half the nodes and a follower's gaps are in the tables above.

## Checks that had been loosened, or could not fail

| Check | As strict as its promise? | What it does now |
|---|---|---|
| Simulator: a late hold after a clock fault | Yes | 100 ms by true time. Any step of most wall clocks still excused it, though only a step back may. Tightening that *here* showed [a bug](bugs/new-small-step-delays-absolute-hold.md), which has since been fixed. |
| Simulator: a restart after a step counts as a wrong clock | **Nearly** | Only until the step is recorded. But it asks the nodes when that is, and excuses clean stops as well as crashes. Real nodes cover those: `clean_stops_right_after_most_clocks_step_end_no_hold`, `two_nodes_that_restart_with_a_step_beside_a_cut_between_them_end_no_hold`. It takes who counts from the map. |
| Simulator: unacknowledged holds | Yes | They are judged, and a search fails if it meets none |
| Simulator: an absolute hold after a step back | Yes | The old wall clocks count only while the step is being made |
| Simulator: a healed cluster that refuses every hold | Yes | It fails with "takes no hold" |
| Simulator: H3 allows for a leap and a new member | Yes | Neither is a peer that has long been silent |
| Simulator: two pinned seeds that no longer met their faults | Yes, since a change *here* | Each is now a direct test of the same name, and fails without its fix |
| Simulator: a mutation that was wrongly called redundant | Yes | It is gone with its code. Three others are still called so. |
| Three clock fixes had no test | **Partly** | They are the steady clock's start with the process, a new round after a new lag, and no catching up with a reading that was set back. None has a mutation or a test that names it. The searches and `tests/surroundings/clocks` run them. |
| A deleted test of long holds under one wrong clock | Yes | The simulator's errors reach 10 minutes, with no allowance. On real nodes, `holds_last_across_a_failover_and_restarts_with_a_wrong_clock`. |
| `chaos`: holds after a freeze or a leap | Yes | The allowance is gone. `a_freeze_or_a_leap_excuses_no_hold` |
| A test that pinned the jump after a restart of all nodes | Yes | `when_most_clocks_step_far_ahead_no_hold_moves_whichever_nodes_restart` checks every hold |
| Two nodes that disagree needed only to say so | Yes | Each seat must be refused for the clocks' sake, and be whole afterwards |
| Control simulator: a split founding, no move without a founder, no forgetting after a takeover, no rival, a wait for the map | Yes | All five excuses are gone. Its disks go back only within a storm, so never to before a takeover. One node moves only where there are three founders. |
| Control simulator: 200 seeds | Yes | 300 again |
| Libraries: `recovered_at` forgave other slots; phpredis was stopped early | Yes | Every worker must sell on the failed slots, and a second flow uses only those. phpredis runs throughout. |
| A start counts no `ERR` | Yes | `a_start_counts_no_error` |
| Closed pipes record more | Yes | Only its input grew |
| `NOISE` that names nothing | Yes | It fails |
| Overload, in the size that CI runs | **No** | It asks for 33% of the best rate, where the full size asks for 80%, and judges no recovery. The full size [fails](bugs/k74-crowds.md). |
| A long pipeline is refused in 2 s | Yes | CI holds it to 2 s. |
| Tests that CI never runs | **Partly** | It now runs `chaos` and six libraries on a release build. It still runs no full-size test, no fuzzer and no mutation. |
| Tests that failed now and then | Not judged | That takes repeated runs of the whole suite |

## Switches and statements

Each [switch](switches.md) that was unexplained has its comment. The two tunings lacked a word on when to turn them off, and have it *here*.

Seventeen groups of statements in the manual were untrue at 0.2.0. Fixes have made most of them true, and others were rewritten. These two were corrected *here*:

| Statement | What it lacked |
|---|---|
| A step of most wall clocks cuts no hold short | The exception for a step while half of the nodes are down |
| Given-up nodes stop once they reach a survivor | The survivor's disk must remember the takeover |
