# A worker that had closed or vanished took a job

Rank 1. Fixed for a close. For a machine that vanishes, the window is about 10 s, and was over 5 minutes.

**Found by** testers of the port and of libraries, both models.

**Cause.** A close arrives behind the client's other bytes, and the node stopped reading 2 MiB behind a blocked command. A silent machine was first probed after 5 minutes.

**Fix.** A blocked command ends with `TRYAGAIN` as soon as input behind it is left unread. A connection is probed every few seconds while it is blocked, and closed after 10 s of silence.
The port's sweep sets that, so a short wait costs no system call.

**What is left cannot be fixed.** The protocol has no receipt for a pop, and a machine can vanish while the reply is on its way. `BLMOVE` and `XREADGROUP` keep the job.

**Cost.** A program that pipelines megabytes behind a blocking read gets an error. A cut of over 6 to 10 s ends a live blocked client's connection.

**Tests.** `a_client_whose_close_is_stuck_behind_unread_requests_takes_nothing` and `a_blocked_client_that_has_vanished_is_soon_given_up_and_a_live_one_is_not`.
`a_blocked_client_that_has_only_just_vanished_takes_nothing` is expected to fail.
