# Y32: a write passes a refusal that is only text

Rank 1, fixed. Two testers, both models, found it, after a review had predicted it.

**How it showed.** A pipeline's first command was refused, and the write behind it applied, so a resend swapped the two. That happened after many fields of a hash expired, to an `FCALL` at a node that had just started, and to 256 of 500 pushes as a standby took over.

**Cause.** Only a `Refusal` breaks a connection's chain (rule W9). The table wrote `STANDBY`, `LOADING`, `TRYAGAIN` and `OOM` as reply text, and so did the port for `FCALL` and for a blocking command with too much behind it.

**Fix.** All of those are now a `Refusal`. A table gives one by `Call::decline`. One match in `crates/node/src/refusal.rs` has each one's code, words and reach. A command that meets over 10,000 expired fields is no longer refused (K55): their deletion is staged, and it is evaluated again. [The options](../typed-refusals.md)

**Tests.** `a_command_waits_for_many_expired_fields_to_be_deleted_and_no_write_passes_it`, `no_write_passes_a_call_of_a_function_that_the_node_has_yet_to_learn`, `no_write_passes_a_blocking_command_that_has_too_much_behind_it`, `no_write_passes_one_that_a_full_node_refuses_and_reads_go_on` and `a_site_that_does_not_sell_refuses_a_whole_pipeline_at_once`. The simulator checks that no write passes an `OOM`.

**Cost.** A deletion that has arrived behind an `OOM` on its connection gets `OOM` too, and works when sent again. `EXEC` says `OOM` where it said `EXECABORT`. The gateways' protocol is 5, and nodes still serve 4.
