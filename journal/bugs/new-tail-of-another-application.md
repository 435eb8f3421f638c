# `tail` waited for ever beside another application's cluster

Rank 3. Fixed.

Against the ledger example's cluster, `tail` printed nothing and never ended.

**Found by** a developer, a model, as a lead. Another confirmed it by reading the code; the hang itself was not run.

**Cause.** It decodes only the seat store's changes, and never asked what the nodes run. `backup` did.

**Fix.** That check is now in `Consumer::start`, so `tail` and programs that embed it fail at once, and say why.

**Test.** `tail_refuses_a_ledger_cluster` in `examples/ledger/tests/ledger/strangers.rs`.
