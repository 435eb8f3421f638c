# The recorder gives up a scan that is getting on

Rank 3, fixed. A model found it in [a long run](../final-check.md).

**How it showed.** `chaos record` failed with "no scan ended" beside more than a few million keys of other clients.

**Cause.** Its scan walks every key, and had 60 s after the load however many there were.

**Fix.** On a cluster that it does not own, the 60 s start again whenever the scan reaches a further partition. One that goes round in circles gains nothing. `chaos` on its own cluster keeps the fixed limit.

**Cost.** The recorder can run for minutes after its load. One partition with millions of keys can still use up the 60 s.

**Test.** `a_scan_of_other_clients_keys_has_time_for_as_long_as_it_gets_further` checks the deadline. The run with millions of keys was not repeated.
