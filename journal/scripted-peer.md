# Testing the stream promises on real nodes

A violation has to reach a real node on one stream while hundreds of others on the same connection
carry load. A peer written from scratch would need to be a whole node for that: Raft, a disk and
340 copies. So the scripted peer is a relay between two real nodes, placed with the config's
`routes`. It parses every frame, traces what the nodes send, and lets a script add, drop or hold
parts. It corrects the link's credit for what a script adds or drops. A plain connection under an
observer's id covers what needs no load of its own. Only this design was built.

Two things needed a trick:

- A small node loads before its link port answers. The quick test takes a file lease on the log, so
  the node waits in `open` until the test lets go.
- The load's own lag probe picks slots at random, so it can miss one stuck stream. These tests write
  to every watched partition four times a second, and read each write back from the replica.

## Full-size runs

Each ran once, on one 32-core machine that was busy with other builds and tests (load average 70 to
76 at the start of the first two one-minute runs). So the waits say little about a quiet machine.

`cargo test --release --test streams -- --ignored --nocapture NAME`. 8 nodes, 4,096 partitions, the
on-sale load at 320,000 writes/s for 60 s, and 300 MB of large values to one affected partition.
No request failed.

| NAME | Writes/s | Slowest second | p99 | Others' worst lag | Its own lag | Largest buffers |
|---|---|---|---|---|---|---|
| `a_minute_with_a_replica_that_takes_a_tenth` | 319,908 | 270,630 | 242 ms | 313 ms | 59 s | 87 MB |
| `a_minute_with_a_replica_that_takes_nothing` | 319,746 | 231,720 | 518 ms | 625 ms | 60 s | 69 MB |
| `a_minute_with_a_stalled_stream` | 319,953 | 244,603 | 729 ms | 1,116 ms | 60 s | 75 MB |

With the acknowledgements for its own actives, the slow replica received 157 MB in the first run,
against 982 MB for a healthy node. Buffers are sampled five times a second.

These two ran in the test profile:

- `a_node_loading_4_gb_refuses_every_stream`, with its folders on tmpfs: the node loaded 4.49 GB,
  and refused all of 166 x 2,048 opens as `loading`, until 2.2 s after its start.
- `a_hundred_thousand_reconnects_leave_nothing_behind`: 100,000 observer connections with 400,000
  streams, then 60 cuts of a link between two nodes, with 42,203 streams. Streams, link-port sockets
  and credit ended exactly at their idle levels. It took 66 s.

The 16 quick tests took 54 to 58 s in four runs on two cores.

## Fuzzing

`fuzz/run TARGET`: 10 minutes on one core, with overflow checks and no sanitizer. The second runs
went on from the first's corpus, on newer code. None found a failure.

| Target | Executions, first run | Second run |
|---|---|---|
| `wire` | 8,473,225 | 5,651,556 |
| `log` | 32,242,419 | 20,179,907 |
| `resp` | 6,547,483 | 2,687,551 |

## What the tests found

One run on two cores read from a replica just after the cluster was reported healthy, and got
`LOADING`. A copy is proven once it has synced the active's log, but readable only once the commit
notice follows. The status now waits for both. The first regression test for it hid the commit point
and restarted the node, and in two runs of three the copy was readable all the same. The one that
stayed also raises `log_end`, and failed six times of six before the fix.

One expectation was mine and wrong: `ack_beyond_sent` is counted on both ends of a stream, not one.

## Breaking the code on purpose

| Break | Test that failed |
|---|---|
| Every end is sent twice | `each_violation_ends_only_its_stream_which_then_reopens` |
| A close gets no end | `a_hundred_thousand_opens_and_closes_leave_nothing_behind` |
| Dropped data keeps the link's credit | The same |
| No back-off | `a_stream_that_keeps_failing_backs_off_and_then_recovers` |
| An older connection wins | `the_newer_connection_wins_in_both_orders_and_keeps_its_streams` |
| A loading node does not say so | `a_loading_node_refuses_every_stream_until_it_has_loaded` |
| The rollback point is one too low | `a_diverged_node_is_told_the_last_shared_seqno_and_needs_no_full_copy` |
| Chunks go into the visible state | `reads_go_on_while_a_snapshot_arrives_and_show_all_of_it_or_none` |
| No budget for retained records | `a_stalled_stream_holds_nobody_up`, at 515 MB |

The credit leak got through at first. When the producer ends a stream, its end follows its data, so
the consumer drops nothing. The test now also makes consumers close streams with data on its way.
