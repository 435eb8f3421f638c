# A founding could split, and a takeover could drop a partition that had just moved

Rank 2. Fixed.

If a founder restarted between two runs of `found`, the founders of the new cluster could refuse each other, and had to be emptied.
And a takeover dropped copies that a survivor had gained in its last second.

**Found by** the project's control simulator, and by reading; the journal and the manual had both.

## The late map (rank 1)

A node that is no voter stored the map at most once a second. If only such nodes survived, and had restarted, the takeover's map did not
show their newest copies, and they deleted them. Now a node stores a map in which it gains a copy before its data path sees that map, unless its
Raft log has it (`keep_new_copies`). That costs such a node one write of the map for each batch of moves to it, during their elections.

It repeated on real nodes in 3 runs of 3. Test: `a_node_that_never_voted_keeps_the_copies_that_it_gained_just_before_the_loss` in `tests/identity/lost_site.rs`.

## The split founding

**Cause.** The id was made from all the founders' runs, so two attempts around a restart had different ones. A leader under each could log an entry before it
heard of the other. No write was lost, since at most one id reached a majority.

| Option | Verdict |
|---|---|
| A founder with a blank log takes whichever id it hears next | A mistaken second founding then meets the real cluster with entries whose ids may be the same. That can lose writes. |
| Let Raft agree on the id, in its first entry | The same, for as long as that entry is not known to be committed. |
| Paxos on the id, before Raft | Safe, but it needs ballots of its own, and two operators can hold each other up. |
| Only one founder leads from a blank log | Chosen. Every founder must answer anyway, so it costs no availability. |

**Fix.** That founder, the *opener*, is the first voter with the highest id, which already won the first election. `found` asks it to go on. It asks the
others whether they are blank, then gives them the id of its run, and campaigns only when all have taken it. They take an id only from the run that
speaks for the opener, so an earlier attempt cannot come late. An earlier run that logged an entry has synced it, and the next run then goes on with its id.

A founder still holds the id before it votes. With none, it could end its recovery on the word of blank founders, and then join a real cluster that was only out of reach.

**Cost.** Three more round trips in `found`, and one new request. All the founders of a new cluster must run the same version.

**Tests.** `two_attempts_to_found_end_in_one_cluster` and `founders_that_have_taken_an_id_wait_for_the_opener` in `crates/control/src/tests/late.rs`. The control simulator no longer excuses a split.
