# Three gaps beside nodes of 0.6.0

Ranks 2 and 3, fixed. Found by a tester, a model. No data was lost.

| How it showed | Fix |
|---|---|
| Halfway through an upgrade, `seal` fenced the upgraded nodes and then failed on the others. Those kept a leader, so `recover` would not undo it. | It first asks every node for its version. |
| A leader of 0.6.0 carried out a removal, and recorded no departure. | The command refuses a move or a removal under such a leader. |
| After the upgrade, a process of 0.6.0 was admitted, could not read the log, and waited with no reason given. `rebalance --add` took one too. | Peers deny it, `status` names it, and `rebalance --add` refuses it. |

**Cause.** Only a leader of the new version ever looked at the cluster version that a node knows. A node's status now gives it.

**Cost.** One more field in a status, and one more kind of denial, which 0.6.0 logs as a message that it cannot read.

**What is left.** A node of 0.6.0 that becomes the leader between the command's check and its ticket still obeys. The program of 0.6.0 checks nothing.

**Tests.** `an_earlier_version_is_asked_for_no_seal_and_no_departure`, `a_member_that_has_gone_back_to_an_earlier_version_is_named` and `version_0_6_is_not_admitted_once_the_cluster_has_been_upgraded`.
