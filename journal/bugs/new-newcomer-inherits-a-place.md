# A new connection inherited a refused one's place in line

Rank 3. Fixed. `a_crowd_of_new_costly_connections_does_not_delay_a_newcomer` showed it on crowded machines.

**How it showed.** With five busy loops on each core, 3 newcomers of 30 waited 1.4 s behind the whole crowd, never in a node's first crowd.

**Cause.** A flow whose requests were refused stayed in its lane until its turn. The newest go first there, so that turn came last. A new connection with the same number joined the old flow. On a quiet machine the lane had emptied before the next crowd came. We first suspected a slow port, and then an inherited cost. A trace of arrivals ruled out both.

**Fix.** A sweep that refuses requests takes the empty flows out of that lane.

**Test.** `a_newcomer_does_not_inherit_the_place_of_a_connection_that_was_refused`.

**Cost.** Such a sweep goes through the new connections once more.

**The test's other failures** are its own. A newcomer waits for up to two scripts of 50 ms of CPU, and on such cores those take 250 to 400 ms.
`endless_scripts_on_all_partitions` passed 3 runs of 3 with five busy loops on each core. With thirteen, its on-sale is more than the nodes can carry, and `status` rightly calls them overloaded.
