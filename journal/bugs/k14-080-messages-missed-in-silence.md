# K14: messages on channels named like events, and sharded ones that pass

Listed in 0.8.0. Two of its four parts are fixed here.

| Part | Cause | Now | Test |
|---|---|---|---|
| A `PUBLISH` to a channel such as `__keyspace@0__:seat` can be lost in silence | Subscribers to events are spared when another node dies | It is refused | `nobody_publishes_where_only_events_are_expected` |
| A gateway's sharded message passes its plain ones | It took another way | [One way for both](../one-way-for-messages.md) | `a_sharded_message_does_not_pass_a_plain_one` |
| Losses during an upgrade from 0.7.0 | Its notes have no numbers | This release does not run beside 0.7.0 | |
| iovalkey's and valkey-glide's sharded subscribers go deaf | They ignore `sunsubscribe` | [A quirk](new-subscribers-that-do-not-follow.md) of theirs | |

**Cost.** Valkey lets a client publish on those channels. The other way was to close every subscriber to events at any node's crash, which would cost all who listen for lapsed holds, for the sake of a few who forge events.
