# B2: a full node took new streams, groups and consumers

Fixed. Found by a reviewer, a model, from the code.

**Cause.** Only a whole command could be marked as growing, and `XGROUP` also deletes.

**Fix.** `XGROUP CREATE` and `CREATECONSUMER` get `OOM`. `XREADGROUP` and the claims still add consumers and pending entries, since workers need them to drain a stream.

**Test.** `a_full_node_takes_no_new_group_or_consumer_but_lets_a_stream_be_drained`.
