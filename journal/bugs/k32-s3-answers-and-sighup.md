# An odd S3 prefix or answer damaged a backup, and SIGHUP killed a follower

Rank 3. Fixed.

A prefix with a `.` or `..` part, or an error sent with the status 200, gave a "complete" backup with files missing. SIGHUP ended a follower, and a node that had just started.

An independent tester, a model, found these.

| Fault | Cause | Fix | Test in `tests/backup` |
|---|---|---|---|
| The prefix | A URL drops such parts from a file's path, but not from a listing's query. | It is refused. | `bucket::a_prefix_that_a_url_would_shorten_is_refused` |
| The status 200 | Only the status was read. | An error in the body counts, and is retried if it may pass. | `bucket::an_error_with_the_status_200_is_an_error` |
| A follower's SIGHUP | It had no handler, and systemd takes that death for a clean stop. | It is ignored. | `signals::a_follower_goes_on_after_sighup` |
| A node's SIGHUP | The handler came after the config and the certificates were read. | It is caught first. | `signals::a_node_that_is_still_reading_its_config_goes_on_after_sighup` |

A signal can still end a process between its `exec` and the parsing of its flags.

Two leads were fixed from reading, and have no test. A new nested folder now syncs every parent that it made. And a single run no longer counts a wait for S3
against the minute that it gives the cluster.
