# A backup with a library that only 0.8.0 took can never be restored

Rank 2. Fixed before any release had it.

**Found by** a tester (a model). [The fix of Y52](y52-unlisted-differences.md) refuses unknown fields in `register_function`. A library that had one went on running after an upgrade, but `restore` failed at it in every run, and loaded no other.

**Cause.** `restore` loads libraries as a client does.

**Fix.** The tools' loads list a library by the rules that it runs by.

**Wrong guess.** That ignoring unknown fields was enough. A second tester showed that 0.8.0 also ignored `Flags`, whatever it held.

**Cost.** None.

**Test.** `a_library_that_only_an_earlier_release_took_can_be_restored`, in `tests/gateway/functions.rs`.
