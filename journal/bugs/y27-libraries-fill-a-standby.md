# Y27: changes of a library fill a standby's Raft log

Rank 2. Fixed.

Beside 960 KB of libraries, 453 tiny loads took an empty standby past its bound. And libraries full of control characters were never copied at all.

**Found by** two independent testers (models).

**Cause.** Each change copies all users in one entry, and the log kept 1,000 entries in memory whatever their size. JSON makes six bytes of a control character, so the copy passed the 4 MiB of an admin request.

**Fix.** The log is [bounded by bytes](y12-one-library-stops-raft.md). The limit on users and libraries counts them as JSON, so a copy always fits. Sending only differences would need a new format, and would not help the first copy.

After 579 loads, a standby's nodes had peaked at 175 MiB, of 554.

**Cost.** A change still sends all users to the standby: 2 MiB at most. Libraries that 0.8.0 took, and that pass 4 MiB as JSON, must be deleted before a standby gets any change.

**Test.** `large_entries_go_one_at_a_time_and_do_not_pile_up` and `a_change_that_is_too_large_is_refused_before_it_is_logged` in `crates/control/src/tests/sizes.rs`.
