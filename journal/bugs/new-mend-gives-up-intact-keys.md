# `mend` gave up keys that a running copy had intact

Found by a tester, a model, in the fix for [X7](x07-bad-block-costs-the-partition.md). The design is in [bad-blocks.md](../bad-blocks.md).

**How it showed.** One copy had a bad block of 20 seats, one was dead, and the third was behind but had those seats. `mend` offered only `--accept-data-loss`, which erased all 20 from every copy.

**Causes.**

- The third copy had written no checkpoint yet, and a table without runs lent nothing.
- Or one of the seats had got an expiry since. That refused the whole excerpt, and the command then mended with none.
- A review found a third way: a node that was still loading gave no excerpt, and the command went on without it.

**Fix.** A table without runs lends its memory over an empty stack. With `--accept-data-loss`, once no copy can supply everything, the command tries the refused excerpts again, newest first, and drops only the keys that have changed since.
It gives nothing up while a node with another copy is loading.

**Rejected.** Taking the other copy's old value of such a key. It could show a sold seat as held, with no sign that it is wrong.

**Cost.** The command holds each refused excerpt in memory. The `mend` request, which no release has, gains a field.

**Tests.** `a_copy_without_runs_supplies_a_bad_blocks_keys`, `no_key_is_given_up_while_another_copy_is_loading` and `a_key_that_is_newer_than_the_other_copy_costs_only_itself`.
Their first set-up needed no `mend`: the third copy was near enough for a partial snapshot, which skips the old block.
