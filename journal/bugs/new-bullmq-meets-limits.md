# BullMQ meets two limits that its settings cannot avoid

Rank 2. Open, with no attempt. Found by a tester, a model. Valkey has neither fault.

**Stalled jobs.** Workers with 1,500 active jobs were killed, and new ones did none of those. With 1,000 they did all. One script takes back the whole stalled set, passes the limit of 50 ms, and is undone each time. The machine was very busy, so the threshold may be higher elsewhere.

**Large flows** (rank 3). A flow of 700 children passes the 16 MiB of a transaction, since each `EVALSHA` holds its script's whole text. To try: keep each script once in a program.

**Test.** `a_transaction_can_call_one_script_a_thousand_times`, in `seats/tests/port/libraries.rs`, is expected to fail. The stalled jobs have none.
