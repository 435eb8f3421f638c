# Weights fall against peers that have no actives

Rank 3, fixed. [Trials on separate servers](../separate-servers.md#three-sites) showed it.

**How it showed.** After the preferred rack was lost, the nodes that took over lost weight, for waits "against 0 ms on its peers".

**Cause.** A node's wait was compared with the median of all its peers. The third rack had no actives, so nothing waited there, and it outnumbered the rest.

**Fix.** Only peers with actives count, if there are two or more.

**Cost.** If all of a preferred rack's three or more nodes wait alike, none of them now sheds load to another rack.

**Test.** `a_rack_that_takes_over_is_not_compared_with_one_that_has_no_actives`, on the controller's model. The trials have not been repeated.
