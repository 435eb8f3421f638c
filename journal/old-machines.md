# Old machines that restart out of reach (rules F9 and N3)

Narrowed. The rest has no fix. Models did all of this work.

## The problem

`recover --replace` goes on without nodes that are off, or from copies of their folders. If two of three old nodes then start again with no reboot,
[their boot records](restarts-on-the-same-boot.md) let them elect a leader, and they sell from old data.

## Why no node can prevent it

Take nodes A, B and C, and two runs.

| | Run 1 | Run 2 |
|---|---|---|
| 1 | All three are killed at once. | The same |
| 2 | C's machine stays off. | C is cut off from A and B. It starts, is recovered, and sells seat 7. |
| 3 | A and B start, and a client asks for seat 7. | The same |

A and B have the same disks, boot records and clocks in both, and hear the same from C: nothing. They ran no process during step 2, so nobody could tell them.
They must sell in run 1, since any two of three that were killed together must serve again. So they sell in run 2.

Giving up that promise would not end the fault. After a whole move, all three old nodes can start, and that is just like a power loss.
Two that were only paused or cut off never stopped at all. Only something outside the nodes can help, and so the operator must.

## What was narrowed

Survivors call the old addresses, and two restarted voters wait 1 s for the third. But the calls were a second apart, and each round waited for its slowest call.
With one old machine dead, that took seconds, so old nodes could sell although a survivor *could* reach them.
Each address is now called by itself, every half second. `restart_old_site` in the control simulator checks that the two are fenced before they serve.

`recover` used to ask only that the old nodes be off. It now names their addresses before it asks and again at its end, and says to disable their units and move their data away.
The runbooks say the same. [A new process now listens first, and a planned move is sealed](bugs/x10-old-hosts-sell-within-reach.md).

A `move` of one node at a time leaves no such pair. The second node's old folder has the first move, so it refuses the first node's old address.

| Option, reasoned about and not built | Why not |
|---|---|
| A boot record expires after a time T | Old nodes that start sooner still sell, and a bad deploy that takes longer to mend needs an operator. |
| `recover` also waits for T | That is sound for two of three. But T must cover a crash that people mend, and every lost site would then be down for that long. |
| A clean stop gives up the vote | It helps only after a whole move, and only if not all three start. Every planned stop would need all three back. |
| Clients carry the lineage | Redis clients carry nothing, and those that reach only the old side never learn it. |
| An arbiter outside the cluster | It is a fourth voter, and can be out of reach too. A voter at a third site already makes `recover` needless. |

## Calling every address that was left

The map kept the last 64 vacated addresses, since every member calls each twice a second. From cluster version 3 it keeps them all, at about 30 bytes each.
To call older ones less often would let snapshots there sell until the call, since a new process listens for only 1 s.
So the older ones form groups of 64, and the members share them: each calls the latest group, a group of its own, and one more in turn.

| Addresses, with N members up | Each is called | Calls by one member, each half second |
|---|---|---|
| Up to 64 (N + 1) | Twice a second | At most 192 |
| More, or fewer members | At least every half second times the number of groups | The same |

## A new password at each recovery

Clients carry no lineage, but they do carry their login. So `recover --replace` could demand a new client password, which the old machines would refuse. It was weighed, and not built:

- It stops only the clients that have been given the new password. One that reaches only the old site is the likeliest to miss that change too, and it is the one that sells twice.
- The recovered cluster could sell nothing until every application had been given it. That lengthens every lost site's outage, to guard against an operator who has skipped step 1.
- Named users have passwords of their own, and snapshots at addresses that `move` left involve no `recover`.

An operator who cannot be sure of the old machines can already change the passwords, and the runbook now says so.

## A CA that was replaced without its key

An old machine believes only callers that its CA has signed, and the old CA [signs the new one](bugs/x12-new-ca-ends-fencing.md) for that. Without its key, take two runs:

| | Run 1 | Run 2 |
|---|---|---|
| The caller | Is the cluster, under a new CA, and has no secret of the old one left | Is a stranger who has made a CA, and has learnt the lineage and the addresses |
| The machines that it calls | Are old, and must stop | Are the cluster, and must go on |

They get the same bytes in both. So such machines are out of the cluster's reach, which is the limit above.

`certs new-ca` used to print a warning and go on. It now changes nothing until the operator adds `--old-machines-are-wiped`.
Keeping each node's old key would need no such word, but nodes that are added later have none, and those keys expire. Whoever issues certificates without `certs` gets no refusal.

## What is left

Old nodes sell only if they are most of the members in their own map, their folders have no seal, and no call from the cluster reaches them, from a second after their start until one does.
To them that is a plain restart, as the two runs above show. `hosts_that_were_never_sealed_serve_nothing_where_no_new_node_reaches_them` is expected to fail.

A member whose old disk has served with such snapshots is [fenced or refused](bugs/new-snapshots-sell-without-a-leader.md) once the cluster reaches it.
That holds after a restart too, by its folder's [provenance](provenance.md).

Snapshots that the cluster holds back [cannot replace it](bugs/new-snapshots-replace-a-live-cluster.md). Those that no call has reached since their start can, since to them it is a lost site.

## In detail

This describes commit `121f299e`.

### Replacing the CA

Finish each step everywhere before you start the next.

| Step | Run | Then copy | `trusted_cas` in `status --json` |
|---|---|---|---|
| 1. Trust both | `braidstream certs new-ca --dir cluster` | `ca.pem` to every node, observer and client | 2 |
| 2. Renew | `braidstream certs reissue --dir cluster` | `node.pem` and `node.key` to each node and observer | 2 |
| 3. Trust the new one | `braidstream certs drop-old-ca --dir cluster` | `ca.pem` again | 1 |

Step 1 moves the old key to `retired-ca-<time>.key`. Delete that after step 3.

It also has the old CA sign the new one, in `former-cas.pem`, and step 2 appends that to each `node.pem`. So machines that the cluster has left, and that
trust only the old CA, can still be [fenced](../docs/recovery.md#new-addresses-and-disasters). They are told only the lineage and the members' addresses, and nothing that they say is believed.
Without the old CA's key, wipe such machines first. Or append the old CA's certificate, and its certificate for the new CA, to `node.pem` under the PEM label `FORMER_CA`.
