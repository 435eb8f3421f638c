# A test of a takeover killed its site before the map had the sizes

A fault of the test. `survivors_with_no_room_for_second_copies_are_not_filled_either` failed in 2 runs of 71 on a busy machine, and neither output was kept. So that these were the causes is an inference.

| What we did | Result |
|---|---|
| Ran 6 to 10 at once, on 3 to 5 busy cores | 0 of 72 failed. |
| Wrote the last 14% at once, and killed the site as soon as `status` showed it | 8 of 9 failed, and 0 of 8 with the fix. The dry run gave no warning, since it goes by the map, which records sizes four times a second. |
| Paused the nodes at random, for up to 3 s | 2 of 14 failed, since the test took one unanswered `status` for a failure. |

**Fix.** The set-up waits until every node's map has the sizes, and `status` is asked again.

One of the first two failures was a wait for the moves to end, which we could not reproduce. That wait began again at any change of the map, such as a node being called slow.
It now goes by the plan, the moves and the assigned sizes, and prints them.
