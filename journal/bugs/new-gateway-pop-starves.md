# At a gateway, a blocking pop starves beside a list that is never empty

Rank 2. Fixed. A tester, a model, found it in the fix that lets a waiter take only [what it was shown](../blocking-reads-at-a-gateway.md).

**How it showed.** A list was capped at 10 elements, with 20,000 pushes a second. `BRPOP k 1` at a gateway got `TRYAGAIN` after 10 s.

**Cause.** All that the node had shown was gone within the round trip, each time.

**Fix.** After two such misses in a row, the waiter takes what there is. An attempt that finds the list empty starts the count again.

Another tester found a lighter case: `BLPOP backlog other` missed whenever `other` turned over. Only the first key with an element now counts.

**Tests.** `a_gateways_waiter_does_not_starve_beside_a_list_that_turns_over` and `a_gateways_waiter_takes_from_its_first_key_though_its_second_turns_over`.

**Cost.** On such a list, a client that closes while its third try is on its way can take an element that was pushed after the close. No rule avoids both: any element that is still there was pushed after the gateway last saw its client.
