# With a short `hold_limit`, an idle node refused writes behind a writer that had gone

Rank 3. Fixed.

For up to 200 ms after an overload, a node with nothing to do could answer a large write with `TRYAGAIN`. It took a `hold_limit` under 1.2 s, which only an embedder or the simulator can set.

**Found by** the simulator, in 2 of 200,000 seeds (149538 and 150800 on `304b5f9`): "partition 0 takes no write".

**Cause.** A connection keeps its place in the write budget's line for 200 ms after it last asked. A write that waits behind it is refused after a sixth of `hold_limit`, which was 20 and 6 ms in those seeds.

**Fix.** A place lasts a seventh of `hold_limit` at most. With the default of 1.5 s it is 200 ms, as before. The other way, to have the simulator wait longer before its last writes, would have eased its check.

**Test.** `a_writer_that_has_gone_loses_its_place_before_the_next_is_refused`, in `crates/node/src/admission/write_budget/mod.rs`, fails without the fix.
