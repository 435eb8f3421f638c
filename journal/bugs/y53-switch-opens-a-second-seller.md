# A waiting switchover opened the standby after its source was promoted

Rank 1. Fixed.

The standby was silent in the pause, and the operator promoted the source. The standby returned, and `switch` opened it: 50 of 50 seats sold at both sites.

**Found by** an independent tester, a model.

**Cause.** `switch` read that the source was selling, and used only its users. Nothing in the source's map stood in its way.

**Fix.** The source must first consent, by a conditional change of its own map. If a promotion comes between that and the opening, and cannot reach the standby, the command's next step fails and it fences the standby.

**Test.** [The simulator](../which-site-sells.md) failed in 4 of 20,000 seeds in this way.

**Cost.** One more commit in the pause. In that last case both sell for a round trip, or until the next command if this one dies. `promote` has warned of it.
