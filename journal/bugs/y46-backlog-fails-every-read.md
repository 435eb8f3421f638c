# Y46: a backlog of 4 s on a gateway's link fails every read

Rank 2, fixed. A tester, a model, found it.

**How it showed.** Sixteen clients read values of 4 MB over 100 Mbit/s. All reads then failed, a bystander's too.

**Cause.** The gateway took a call for lost after 4 s, and sent it again. It dropped the late answer, and the new one joined the same backlog.

**Fix.** Those 4 s do not count while a link delivers and its pings come back late. A link that falls silent still ends after 3 s.

**Test.** `a_call_is_not_sent_again_while_its_link_works_off_a_backlog`.

**Cost.** On such a link an answer can take over 10 s, as it does for a node's own client.
