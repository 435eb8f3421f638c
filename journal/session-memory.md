# Freeing gateways' sessions

**The problem.** A session and its replies went only with a later record in the same partition, and had no bound for the node. See [Y1](bugs/y01-gateway-replies-fill-the-nodes.md), [Y3](bugs/y03-gateway-starts-fill-the-nodes.md) and [Y11](bugs/y11-crowd-of-gateways.md).

**What makes forgetting safe** was there already. A request runs only in a session with its fence. Only a fence opens a session, and it vouches for nothing earlier. So any copy may forget a whole session, or any reply's bytes, and the worst result is `AMBIGUOUS`. The work was to keep that rare.

## Telling copies that a reply has arrived

| Option | Verdict |
|---|---|
| Age alone | With an eighth of 256 MiB, and 100 MB/s of replies, each lasts 0.3 s. A failover takes longer. |
| A new kind of record with the floor | It needs a new format, and leaves the next problem. |
| A fence when the lane rests | Chosen. It carries the floor, and nodes of 0.8.0 take it. |

A fence straight after each long reply would halve a lone worker's rate, so the lane first rests for 100 ms. Under 4 KiB, replies wait for their age.

## Copies that forget at different times

Our first plan let sessions simply expire. On paper that broke twice:

- A replica that forgets a session just before the active uses it again never reopens it, since only a fence can.
- A write in an expired session that meets a dead node gets `AMBIGUOUS`, though it never ran. On a quiet cluster that would be most writes in a failover.

So a session is a lease. A gateway uses a fence for 70 s, a write is in doubt for at most 14 s, and copies keep a session for 90 s. From 46 s on, a rest renews it with no write waiting. The renewal also mends a copy that forgot for lack of room. Counting from the last write would not do: one that changes nothing logs nothing.

Age is a count of a shard's visits, and no time. So a paused process forgets nothing, and no clock matters.

We first sent those visits as the node's task for tombstones, to every table. That is 4,096 tasks a second on a new node. It also moved the simulator's dice, and one seed of `a_node_with_a_narrow_uplink_always_gives_up_its_actives` then relieved its node only at 4.6 s, past its bound. We did not trace that. The shard now goes round its tables itself, with no task.

## The bound

| Option | Verdict |
|---|---|
| A fixed share for each table | 8 KiB of replies at 256 MiB and 4,096 partitions. One busy queue needs a hundred times that. |
| Eviction by the node's pressure | It does not run while a node loads, which is when the files of 0.8.0 must be cut down. |
| A counter that the tables share | Chosen. A table updates it only on a change of an eighth, so most requests do not touch it. |

Sessions and replies have a pool each. With one, long replies kept it full, and would have pushed out sessions that were in use.

## The runs' state

Keeping only the newest run's would still hold all that 0.8.0 has left, until the next write to each partition. So no run keeps any.

## Evidence

4,000 new seeds with a gateway applied no write twice. In 1,147 of them a copy logged a request of a session that it had forgotten. Three failed rule W9 on a direct connection, by a fault that "Keep a chain's first refusal that covers reads" has since fixed. In seeds whose copies forget, the checks excuse `AMBIGUOUS`. The other half still allow none. The simulator counts sessions as memory, except where a ballast stands in for them.

## Checked at the end

- Three nodes of 128 MiB that 0.8.0 had filled with replies took writes as soon as the last was upgraded, and their copies were equal.
- A sale of 40,000 writes/s went through two gateways to four nodes of 256 MiB, with moves, a kill and a drain, and had no error. Nodes took up to 501 MiB of 845, and gateways 81. The whole sale has not run through gateways.
- `chaos --nodes 3 --partitions 4096 --memory-limit 256MiB --kinds kill --faults 3 --gateway-starts 100` passed. Nodes took up to 491 MiB of 844, and had their idle size 87 s after the flush. That size is what the tables count: the process keeps free memory.
