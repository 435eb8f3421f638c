# Blocking reads at a gateway

The node has the list, and the gateway has the client and its timeout. Each decided something that only the other could know ([Y31](bugs/y31-gateway-nil-beside-a-full-list.md), [Y37](bugs/y37-closed-client-takes-a-job.md)). The options were weighed on paper, and only the chosen ones were built.

## Who says nil

| Option | Verdict |
|---|---|
| The gateway, after any "still waiting" | 0.8.0: 28 of 60 nils were wrong. |
| The gateway, after a second kind of "still waiting" | A gateway of 0.8.0 could not read it, and the rule would be written twice. |
| The node, told that this attempt is the last | Chosen |

We also meant to let a last attempt pass earlier waiters if there is enough for all. That spares a wait behind a frozen gateway, but serves clients out of turn, which the manual rules out.

## How a closed client takes nothing

| Option | Verdict |
|---|---|
| Ask the socket before each attempt | Needed, and enough at a node. A gateway's attempt may then wait in a stalled node. |
| Send a cancellation behind the attempt | It costs nothing, but only narrows the gap: the attempt may be read first. |
| An attempt expires | A timeout is no proof. |
| Look first, and take only what the node has shown | Chosen. The element was there before the client was last seen alive. |

We first took every wake for such a showing, [which was wrong](bugs/new-empty-wake-lets-a-closed-client-take.md). A first look that finds something leaves its line, and the gateway sends the taking attempt at once, without the port. If it kept its place for that round trip, every other worker on a full list would wait behind it.
