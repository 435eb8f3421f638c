# Containers

An operator on Kubernetes had to write a manifest, and the usual one hangs: a StatefulSet starts its pods in turn, and a lone node is never ready.
No container engine was at hand, so the options were judged by reading. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a rack match a zone? | Three pods, no two in a zone, so no zone has to be named. They were one StatefulSet, and [now each has its own](bugs/new-pod-reads-every-key.md). | A StatefulSet for each zone. It can grow, but each zone must be named. |
| Where is the boot record? | In the pod's memory. It outlasts a crash. A new pod counts as a reboot, which the cluster must survive anyway. | In a folder of the host's. It outlasts the pod too, but the baseline Pod Security level forbids it, and root must first give it to the node's user. |
| How does a node get its files? | Its secret is mounted whole, so a renewed certificate arrives with no restart. | A start-up script that copies them, or a `subPath` mount. Neither sees a change. |
| Who founds the cluster? | The operator, once. | A job. If it ran again after the volumes were lost, every seat would be free. |

## The trial

A throwaway script read the manifest and the Dockerfile, and ran [three nodes in namespaces](../docs/operations.md#containers). A hosts file stood in for DNS.
The nodes had 4,096 partitions, and shared two cores with one redis-py client on a busy machine, so the times are only hints. There were two runs.

| Fault | Until `/ready` | The client's errors in each run |
|---|---|---|
| New pods in turn, twice, with no wait after `/ready` | 3.9 to 7.3 s | 1 (a `ClusterError`, not traced), 0 |
| New pods in turn, with names 30 s out of date | 34 to 40 s | 0, 0 |
| All three containers are killed, and two return | 2.0 s | 2, 1 |
| New pods for all three at once | 5.3 to 6.3 s | 8, 5 |
| One pod returns with an empty volume | 9.4 to 10.8 s | 0, 0 |

All of the 20,844 and 21,532 acknowledged writes were there at the end, and `verify` found equal copies.

The worry was that a new pod would be ready before the others could resolve its name, since it can dial them. An update would then stop the next pod too early.
That did not happen: a node is admitted only once it can be reached at its name.
