# Subscribers get messages by a user's old rules

Rank 1. Fixed.

After `ACL DELUSER` was confirmed, that user's subscriber at a node that lacked the edit still got later messages, for up to a second. A user who had just been given a key missed its events there, and stayed connected.

**Found by** the engineer (a model) who built [one order for edits](../one-order-of-rules.md).

**Cause.** A message is no request, so no table checked the rules that let it through.

**Fix.** The courier keeps a named user's messages in a second queue, and has the port ask a table whether its rules are current. One question covers all that came before it. The permissions are checked after the answer, so a wider right counts too. [The options](../one-order-of-rules.md#messages).

**Cost.** A named user's message waits for one time round and one more round of the courier: at the median 1.5 ms from `PUBLISH`, against the default user's 1.0 ms, and 2.0 against 1.5 ms at a gateway (three nodes on four cores). The default user's do not wait. If 32 MiB are waiting, or no table confirms the rules for 10 s, those subscribers are closed. A gateway asks one node, so if that hangs its named subscribers wait for up to 3 s.

The first version kept a message once for each pattern, so one of 1 MB closed the subscribers of 34 patterns. A tester (a model) found that.

**Tests.** `a_deleted_user_gets_no_message_at_a_node_that_lacks_the_edit` and `a_subscriber_misses_no_event_of_a_key_that_it_was_just_allowed`, in `tests/gateway/edits.rs`. Both failed before.
