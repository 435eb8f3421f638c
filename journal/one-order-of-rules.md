# One order for edits, logins and calls

The **rules** are the users and the libraries of functions. They live in the map, and each port admits requests by its own copy.

## The problem

Testers found twelve bugs in 0.8.0 with two causes. An edit was a loop that worked itself out again until it committed, however late and for whomever. And a process trusted its copy until a timer said otherwise: 1 s of doubt at a node, 3 s of silence at a gateway. With no fault, 11% of calls at another node ran the old function just after its load.

## When may a request go by a copy?

The options were compared on paper, and only the last was built.

| Option | Costs a request | Why not |
|---|---|---|
| Leases: an edit waits for every holder, or for its lease to end | Nothing | A frozen machine's clock stands still, so a timeout proves nothing. Nodes do not know of a gateway whose links are down. |
| Ask the Raft leader before each request | A round trip, and the leader's own round | Named users would stop in each election, and for good without most voters. |
| Ask most members before each request | A round trip at a node, two at a gateway | It doubles a named user's reads. A request that then waits in a gateway's queue still runs by old rules. |
| Tell the time only to peers with the same users, as rule T4 does for forced elections | Nothing | Each edit would stall every client, also those that use no rules. |
| **Admit at once, and check in the table, after the time round that the request waits for anyway** | 18 bytes and the user's name, and one comparison | |

A member announces its map's version to its peers before its first answer after an edit. That message existed, so the protocol is unchanged. A round **vouches** for the asker's users if most answers come from maps with the same. Two majorities overlap, so a newer edit cannot have been confirmed before the request came, and no later request can be vouched for with older rules. Otherwise the request is in doubt, as with clocks that disagree, and is evaluated again.

A program names its rules by a digest, since a recovery can take a revision back. If the table has others, it **admits the program anew**: it checks the permissions, and puts in the new code. To refuse it would be simpler, but each deploy would then give errors, and job queues' workers exit at those. One case is refused: a function that wrote nothing, and now writes.

What a port answers by itself has no table behind it: a login, a denial, a missing function, a stale read, `SUBSCRIBE`. The port puts such a request off, sends an empty stamped program, and starts the request again at the answer. One question covers all that the connection has sent so far.

## How does an edit keep its place?

An edit takes a ticket from the leader, is worked out from the users as they are then, and commits only if they are still the same. So its author's rights are checked against the very users that it changes.

- **A ticket alone does not help**, which was our first wrong guess. A RESP client takes none, so a node that wakes takes a fresh one for an old request. The editor therefore asks the socket, after it has the ticket, whether the client is still there. A client that gives up later sends its next edit with a later ticket.
- **Plain tickets starve.** An editor at the leader makes every other one late, and operators' commands too. An order for each record would let a late load pass a later one of another library. So edits have their own tickets, given out in turn. A turn that takes over 500 ms holds up nobody, and its edit tries again.
- A process sends the edits that wait as one order. 1,000 loads at once through a gateway all succeed, and its memory goes from 47 to 56 MiB.

The reply waits until a round vouches for the edit.

## What it costs

On four crowded cores, a named user's `GET` took 457 µs at a node and the default user's 495 µs, at the median. At a gateway they took 1,009 and 915 µs. A login took 456 and 1,471 µs. Beside 108 edits a second, no request failed, and a login at a gateway took 14 ms.

- A named user's message takes about 0.5 ms longer than the default user's.
- A named user's login, and each batch of its stale reads, denials or commands such as `SCAN` and `INFO`, waits for one more round. So does any login with a password at a gateway.
- Those are refused while the node is loading, or hears no majority. The configured passwords work at a node as before.
- A gateway asks one node. If that one hangs, its logins wait until the link times out: 3.1 s in a test, with no error.
- An edit is refused without a Raft leader, without most members, at a site that does not sell, if its client has closed its side of the connection, and if a later one has overtaken it.
- For a moment after each edit, named users' requests and function calls wait for a second round. At a node that gets no maps they are refused.
- Until every node runs this version, nothing is stamped, and a node that is cut off refuses named users as before.

## A close that never arrives

A client gives up, and a proxy or a cut swallows its close. Its edit lies in a paused node's socket, or waits there for a leader, and then takes a fresh ticket. We first wrote that this has no fix. That proof covers only an edit that the *network* delays. One that has reached the machine has a date, which the kernel keeps.

| Option | Verdict |
|---|---|
| Refuse an edit if the users have changed since its connection's last reply | Every pool of two connections gets errors in plain use, and a new connection has no last reply. |
| Send the reply's first byte after the ticket, and wait for its acknowledgement | A closed socket answers with a reset, which is a proof. But every turn then lasts a delayed acknowledgement of 40 ms or more, a refusal can no longer be sent, and a proxy acknowledges anyway. |
| Refuse any edit that is over 500 ms old | Every election of a leader, and every stall, gives errors. |
| Compare the record with the one that the process had when the edit came | It misses a user that was made and deleted, and a later edit that changed nothing, such as a rollback to the running code. |
| **Chosen: the leader keeps the latest arrival for each user and for the libraries** | An edit is refused only if a later one of the same thing has really been ordered. |

The port dates an edit by `TCP_INFO`, with [two corrections](bugs/new-edits-have-wrong-dates.md). Only durations travel, so no two clocks are compared. The users share 61 dates by a hash, which bounds the state. A new leader starts from the time at which it applied the last edit.
Edits that arrive within 500 ms count as simultaneous. Turns reorder concurrent edits by a few milliseconds, and those must all succeed. An edit that would change nothing is never refused, so any number of servers may load the same library.

## Messages

A message is no request, so no table checks it.

| Option | Verdict |
|---|---|
| A subscriber confirms the rules before each batch of messages | A request for each subscriber and batch. A connection asks one question at a time, so one that also blocks would hear nothing. |
| Messages name the rules that they were published under | Four kinds of sender and two formats change, and an expiry's event has no round that could vouch for it. |
| An edit waits for every member | It then fails while any is away, or trusts a timeout. |
| **Chosen: the courier confirms them, once for all that it holds** | Named users' messages wait in a second queue, so other subscribers do not. |

The question has no connection, and we first gave it the highest connection number. A shard keeps a row for every number up to the highest, so the node allocated memory until it was taken for dead. It is now number 0, and connections start at 1.

## What is left

- An abandoned edit whose close is lost can still apply last, if it arrives after the later one, or less than 500 ms before. `an_edit_whose_clients_close_is_lost_never_follows_a_later_one` shows it, and is expected to fail. So can one with later input behind it, after a pause of under 1.25 s. A frozen machine receives nothing, so for it the edit arrives when it wakes.
- A majority is of the members that count in the asker's map, as for the time. A node that is cut off just as the members change still counts the old ones. It would go by old rules only if most of those had missed both that change and the edit.
- An event of a key can reach a subscriber by a right that is committed, but that most members have yet to hear of, if it comes between the courier's answer and the delivery.
- A gateway of 0.8.0 stamps nothing, and keeps its old ways until it is upgraded.

### The rest has no fix

Take two runs. In one, a client sends an edit, gives up, and sends a later one through another node, while the network delays the first. In the other, a second operator sends that first edit just after the later one was confirmed. The machines get the same bytes at the same times. The edit must be refused in one run and applied in the other, and the protocol has no field for what its sender had seen. It is the same with any write whose client gives up.

The 500 ms are a choice. With less, concurrent edits of one user would get errors whenever a disk is slow.

## Tests

`chaos --edits` changes a user and a library under every kind of fault. It checks the edits, logins, calls and messages for one order, at every node and gateway. `tests/gateway/one_order.rs` runs the same clients through pauses, kills and cuts, and fails on 0.8.0. So does each older test in `tests/gateway/edits.rs`. The checker's own tests show it eight broken histories, and it has [found a bug](bugs/new-login-goes-by-unconfirmed-rules.md).
