# A request that needed too many blocks got `TRYAGAIN` for ever

Rank 2. Fixed.

On an idle node, `SREM` of 50,000 members, `SPOP key 5000`, `EXISTS` of 200 large values and `XADD MAXLEN ~` over large entries failed at every try.

**Found by** a tester, a model.

**Cause.** All requests shared one budget for blocks, and passing it always meant "others are in the way".

**Fix.**

- One request has a limit of its own, and past it gets an `ERR` that names it. It is below the shared one. If they were equal, any small read beside it would turn the final error back into `TRYAGAIN`.
- A search by rank first takes bounds from the indexes, and reads blocks only for its last steps.
- A trim with `~` stops after 16 MiB of entries, in memory too. Later trims take the rest.

Letting one request at a time pass the budget was not built, since nothing would bound its memory.

**Cost.** One request may hold a 32nd of `memory_limit` above 128 MiB, where it could hold a 16th. `Refusal` has a new variant, `ReadsTooMuch`.

**Tests.** `a_request_is_told_to_try_again_only_if_others_have_taken_its_room`, `a_request_that_reads_too_much_gets_a_final_error` and `an_approximate_trim_of_large_entries_goes_in_steps`.
