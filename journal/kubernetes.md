# Growing on Kubernetes

## The problem

The manifest kept each pod out of every zone that had one, which made three racks three zones without naming them.
The scheduler applies running pods' rules to a new pod too, so a fourth stayed `Pending`. And rack `a` could land in zone `b`, so nobody could say where a fourth node of `a` belonged.

## Options

| Option | Verdict |
|---|---|
| A label that only the founders have | A fourth pod runs, but racks still mean no zone. |
| One StatefulSet for each zone, grown by `replicas` | Its pods share a template, so each could read the others' keys. |
| A Helm chart | Its values would repeat what `init` has written, and could disagree with it. |
| **A script that prints the objects from `init`'s folder** | Chosen. A node's zone is its rack, the disruption budget follows the count, and it prints nothing if a `data_dir` is off the volume. |

Only the last was built.

## How it was tested

`scripts/kubernetes` runs etcd and the API server, scheduler and controller manager of 1.34.3, with 12 machines in three zones, in a network namespace.
It stands in for kubelets, disks and DNS. Each pod is a process with its own address, its secret and its volume, as user 10001. It used a debug build and 64 partitions.

| Run | Result |
|---|---|
| 3 nodes to 8 and back, with an eviction at each size | Passed in 33 s, on nine busy cores. 1,887 increments through a gateway each applied once, with no error. |
| The same, begun with the manifest of 0.7.0 and restarted in turn (by a hand edit of the script) | The first apply failed on a conflict between field managers. It passed with `--force-conflicts`, which the manual now gives. |
| With no `nodeSelector` | Fails: a pod is outside its rack's zone. |
| With `minAvailable` left at 2 | Fails: a second pod of eight is evicted. |

It stays out of CI, for its time and its download. CI checks what the script prints.

Earlier, the entry point and probes ran as process 1 with a read-only root, through restarts at new addresses, stale names, a crash of all three, a lost volume and new certificates.
That used the manifest of 0.6.0. The Dockerfile's `cargo build` ran on only the files that it copies.
