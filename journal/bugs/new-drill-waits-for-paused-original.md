# A drill does not start while its original is paused

Rank 3. Fixed in 0.6.0, by [stated identity](../recover-command.md).

`recover --copy` records the drill's addresses, so no node of it looks at the original's.
Shown by `a_drill_starts_beside_a_paused_original` in `tests/identity/removed_founders.rs`.

## Until 0.5.0

A copy of the cluster at new addresses elects no leader while the original's processes are paused or hung, and it can reach them. It starts once they run or are gone.

**Found by** an independent tester, a model. 0.4.0 does the same.

**Likely cause.** Before a node takes a name, its peers probe the address that their map has for it. A process there that says nothing may be the same node in the same deployment, so `check_name_is_free` refuses.

**Why it is open.** No fix was tried. A process that is silent cannot show which deployment it is of, and to pass it would let a moved node vote beside its paused self.

**Test.** `a_drill_starts_beside_a_paused_original`, in `tests/identity/removed_founders.rs`, is expected to fail. It also sees the drill start once the original is resumed.
