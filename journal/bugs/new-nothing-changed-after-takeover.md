# `force-election` said "nothing was changed" after it had given nodes up

Rank 1. Fixed.

The lost nodes started again during the command. It refused its second step, said that nothing was changed, and advised connecting them, which stopped them for good.

**Found by** a tester of [the first fix](k43-force-beside-running-nodes.md), a model. About one plain takeover in 45 ended with the same words, because the second step's plan had changed.

**Cause.** The command has two steps, and passed on the second one's errors as if they were the whole story.

**Fix.** Any error after the takeover says that it is done, and what follows from that. The second step is planned once more before it fails. We did not trace why its plan changes, or
see that failure ourselves.

**Test.** `a_failure_after_the_takeover_does_not_say_that_nothing_was_changed` in `tests/identity/forcing.rs`.
