# A group that shared `tail`'s output could not read its position

Rank 3. Fixed.

`FILE.position` went back to mode 0600 with each batch, so another user's reader could not learn how much of `FILE` was final.

An independent tester of the clients, a model, found it.

**Cause.** Each save renames a new private file over the old one.

**Fix.** The new file takes the output's group, and that group's right to read.

**Test.** `the_position_is_shared_as_the_file_is` in `seats/tail/src/output.rs`.
