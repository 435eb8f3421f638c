# Each pod could read every node's key

Rank 3. Fixed in the manifest, which no Kubernetes cluster has run. [What was checked](../../docs/operations.md#containers).

**Found by** a model, from reading.

**Cause.** The three pods shared one template, which cannot choose a secret by its pod's name. So it mounted all three.

**Fix.** Each node has a StatefulSet of one pod, which mounts its own secret whole. They update only on deletion, or one `kubectl apply` would restart all three.

| Option, not built | Why not |
|---|---|
| `subPathExpr`, or a copy at the start | A renewed certificate would not arrive. |
| A second container that keeps copying | The pod and its machine would still have every key. |

**Cost.** A restart in turn is a shell loop. Pods and claims have new names, so a cluster that runs the old manifest must keep that.

**Left.** Each pod has the admin password, which its node needs.

**Test.** `each_pod_mounts_only_its_own_nodes_secret` in `tests/monitoring/deploy.rs` reads the manifest's text.
