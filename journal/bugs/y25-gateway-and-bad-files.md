# Y25: a gateway hides a damaged file, and never takes a certificate that came early

Rank 2. Fixed.

**Found by** a tester (a model). With its CA or password file cut short, a gateway said nothing and served on, until a node restarted and it could not link again. A certificate that was installed a few seconds before its start was never taken up.

**Cause.** The files were read for each new connection, and a failure failed that connection. The certificate's files were remembered as tried whether or not they had loaded.

**Fix.** A bad file leaves its last good contents in force, with a warning when it is next read, for a new connection (`admin/last_good.rs`), as on a node. That holds for every tool that runs for long, since they share the client. The certificate is tried again until it loads, and each reason is logged once.

**Cost.** None.

**Tests.** `a_gateway_goes_on_with_its_last_good_files` and `a_gateway_takes_up_a_certificate_that_came_before_its_start`, in `tests/access/gateway_files.rs`.
