# phpredis still takes some refusals for nil

Rank 1. Fixed. **Found by** a tester (a model) of the fix of [X49](x49-phpredis-takes-errors-for-nil.md).

A script that was denied a sold seat's key gave `false`, as did writes past the limits on sizes.

**Cause.** Refusals with the code `ERR` are known by their words, and these had none of the listed ones.

**Fix.** We searched the source for the texts of limits, and listed their words, and those of a script's denial.
Throwing at every `ERR` would need no list, but programs expect `false` for a command's or a script's own error, as on Valkey.

**Cost.** A script's own `ERR` that has such words, like "too many", throws too.

**Tests.** `phpredis_is_made_to_throw_at_each_limit_on_sizes` and `phpredis_is_made_to_throw_at_a_denial_in_a_script`.
