# A host name with a final dot gave certificates that no node accepted

Rank 3. Fixed.

`init --hosts db0.example.` succeeded, and every node then refused its own certificate.

**Found by** an independent tester (a model).

**Cause.** The dot went into the certificate, where it is not allowed. **Fix.** It is left out there, for `init` and `certs` alike.

**Test.** `a_host_may_end_in_a_dot` in `tests/init.rs`, which failed before.
