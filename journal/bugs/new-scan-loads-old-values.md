# Scans and listings load values that have been replaced

Rank 2. Fixed, except for elements with long names.

**Found by** a tester, a model. It deleted 50 values of 4 MB that were on disk in one partition. `CLUSTERSCAN`, `KEYS` and `FLUSHALL` then met the limit on blocks for minutes.

**Cause.** For each changed key in memory, a step read the old value, to learn whether the runs would give that key too. And a step in the runs counted only each key's newest version.

**Fix.** A tombstone needs no such read, and a step counts every version that it passes.

Overwritten keys still need the read, or a scan of an idle table would give them twice. So a step in memory is cut where the indexes say that its lookups take 16 MiB.

A walk of a collection passed through the old value of each overwritten or deleted element. The index now marks a block that has one large row and its whole name. A walk takes such a row from the index, and reads it only if no layer hides it.
Asking the filter whether a separator is a whole name would need no mark, but one false answer would drop an element.

**Cost.** Three bytes of index for each row of 4 KiB or more, within format 5. Runs of 0.6.0 get the marks when they are written again.

**Left.** The index cuts a subkey of over 64 bytes short, so a walk still reads such rows.

**Tests.** In `seats/tests/commands/on_disk.rs`: `small_elements_between_large_deleted_ones_can_be_listed`, and those from `a_scan_needs_no_room_for_all_the_values_that_were_deleted` on. `small_fields_with_long_names_that_replaced_large_ones_can_be_listed` is expected to fail.
