# Y9: one `SORT GET`, or one write's invalidations, doubles a node's memory bound

Rank 2, fixed. A tester, a model, found both.

**How it showed.** A node took about 1,500 MiB, against a bound of 678. Once a user with `script-time=1000` ran `SORT ... GET` of one large value in a script. Once an `MSET` changed four keys of 60,000 bytes that 3,000 clients cached.

**Cause.** The work limit was also the only bound on what a command copies, and `script-time` multiplies it by up to 20. Each client's inbox had a bound, and all of them together had none. A port thread also moved every inbox to its connection's output before it charged any.

**Fix.**

- A command may copy 64 MiB, whatever work its script is allowed. That covers `SORT`'s cells and weights, unions, random samples, `DUMP`, and all that copies elements before it writes.
- Inboxes share 8 MiB, beyond 256 bytes each. A connection is charged as soon as it has collected its mail.
- With no room in either place, a client is told that all its keys are invalid, which is always safe.

**Tests.** `a_script_that_may_do_more_work_may_copy_no_more`, and `long_keys_for_many_clients_take_bounded_memory_and_each_client_is_told`.

**Cost.** Such clients lose their whole cache. A script with `script-time` can no longer unite over 524,288 members in one command, as no other request could.
