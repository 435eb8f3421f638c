# The longer rules in full

[The architecture](../docs/architecture.md#rules) gives each rule in a sentence or two. These grew further clauses, each for a fault that a simulator or a tester had found. This describes commit `121f299e`.

- **W6.** A reply that logged nothing, such as a read's, must confirm that this copy is still the active. So it waits until most copies have answered, on open streams, either a question about the time that was asked after the request came, or a ping that was sent after the reply was computed. Only the ping will do if the reply says that a time has come, as `PTTL` does. A replica closes its stream before it promises a newer epoch, so its later answers confirm nothing. No clock is trusted.
- **W8.** A blocking read is a series of ordinary requests, one at a time. One that finds nothing, or finds only what an earlier waiter is owed, joins its table's queue. The next is sent when a write brings something, its time is up, or the tenure ends. A waiter whose request fails passes its turn on, and one whose client has gone takes nothing.
- **W9.** No reply makes a library reorder a pipeline. A refusal that invites a resend is also given to every request behind it, on its connection and for its partition, that has reached the node. An unconfirmed read with a logged write behind it shares that write's fate. A connection that has pipelined gets `UNAVAILABLE` in place of `TRYAGAIN`, `LOADING` and `CLUSTERDOWN`. A request is sent to another node only once that has answered a question from after the request came. Until then it waits, unless its partition has no majority.
- **S1.** A consumer rolls back to the last seqno that both logs share. It never drops a committed record: it reports the divergence and stays out of step. No record is applied to a state with which the producer has no branch in common.
- **S6.** Credit is cumulative wire bytes, per stream and per link. Windows grow with the link's round trip, up to a bound. A slow consumer loses its place in memory, and delays no commit that another copy can confirm. Only D1 can make new writes wait for it.
- **S7.** Control messages go first, then streams with up to 4 KiB to send. Other changes and snapshots share bursts that keep the network's queue short, and long parts go in fragments. Snapshots have a bounded amount in flight and a guaranteed share. Those that commits wait for go before the others.
- **S10.** A returning copy is sent the records that it missed, or if those outweighed its partition or were not kept, the items that changed. Its stream stays open while it waits for its turn, which for up to 4 s does not come while the sender's requests queue. It gets a full image only if it has no branch in common, the tombstones that it needs are gone, or the changes would not fit in memory.
- **F3.** Any disk may have come back old or empty. So unless F9 applies, a copy starts unproven. It stays so until it is elected, or has synced to where the active's log ended when its stream opened.
- **F6.** A wrong suspicion costs time, never a right answer. An active without links to most copies, or to most members, is replaced if another copy has them. A partial cut causes no endless failovers.
- **F7.** A copy that missed an election counts in no majority until the map readmits it. The *witnesses* are the copies that have counted since one was last dropped. An election may apply F4 to them alone, if some answer has a branch from that time on: of two witnesses, one that is proven will do, or both unproven. An epoch is published only when a majority has answered, so that it can commit.
- **F8.** A new partition serves only once the map records that all its copies have a branch record, or an operator has forced it. Until then an empty copy has lost nothing. From then on F4 may take an empty copy for a lost one.
- **F9.** Nothing that can go back with a machine vouches for it. The boot record has each sync before anything is acknowledged, and may always accuse a disk. It makes a restart on the same boot like a pause only with `trust_boot_record`. A copy then stays proven if its log reaches the last sync undamaged, and every incarnation since has had this record. A voter resumes its run if its Raft file has the last sync, it had caught up, and most voters know of no newer run. An operator's `vouch` does the same for one process, except for what is empty, damaged or accused. Otherwise F3 and F5 apply.
- **F10.** A node tells its peers how far its log is synced. They keep that *mark*, with a checksum, and return it on the next link, in control messages and through the leader. If a process's log is shorter than its predecessor's mark, the copies that have not caught up since have gone back. A process stops if it is behind its own mark, or if its hypervisor has restored it. Lost links are no evidence. An answer counts in an election only once its node has checked the leader's marks, and a Raft request only if its sender is not behind the receiver's. An election leaves out no copy whose known commits the others lack.
- **M2.** In a handover the active stops admitting requests, finishes those in flight and names its final seqno. Every way out of a handover ends the pause. One that takes over 300 ms, or whose successor is called slow, is withdrawn, and no election follows a withdrawal. Each further attempt gets twice as long, up to 1 s plus twice what the active's commits take, and at most 4.8 s.
- **M4.** The map has the operator's *policy*: the number of copies, and the racks that actives prefer. Only moves change a partition's number, and they lower it only while all the copies that stay are in step. A preference breaks ties in an election, and otherwise works by handovers.
- **I1.** The link stage never waits for a table, a disk, a log line or a name lookup. Of an application's code it runs only the check that a peer's change decodes, which is one pass over its bytes. It copies a change whole, so its longest step is bounded by the 16 MiB that a change may have. If they share a [worker](workers.md#threads), the links wait for jobs or the port for about 10 ms at most.
- **I7.** A panic that a request can reach costs only what it may have damaged: that request, that connection, or one copy's table. A copy whose table has failed keeps its log and its vote, serves nothing, hands over if it is the active, and is rebuilt from a whole snapshot. Any other panic stops the node.
- **H2.** A slow node gives up its actives, without needing its own disk to do so. It gets them back slowly, after staying well, and later each time. So does a node that keeps dying or losing its links.
- **H3.** A request is held only while its answer is on the way. The controller marks a partition as *stopped* when the copies that can answer cannot end its election, and the partition's waiting replies are then given up. A partition refuses at once if it is stopped, if most of its copies are out of reach or have stopped syncing, if it has waited 1.5 s for an election or a handover, or if its table is stuck.
- **H4.** If most nodes look slow, the cluster is overloaded, and only a node that carries less than the others and stays far behind them sheds load. A hot partition stays where it is, since its cost would move with it.
- **H5.** A node's map is in doubt while it lacks links to most members, a peer has named a newer one, or it has the node itself as down. After a second of that the node is *cut off*: it gives out no map, and sends its clients and subscribers away.
- **H6.** Actives are *lent* to other copies so that each node's [load follows its weight](weights.md#load-and-weight). A weight falls while the node's requests wait and its peers' do not, whatever the cause. With even load, or room to spare, nothing moves. While a client scans, only waits make a node lend.
- **N1.** A cluster is founded once, by `found`, when every founder answers and none knows of it. The command first spends a token on those very processes. Otherwise a blank log wins no vote. Each founding begins a lineage, and different lineages exchange no votes, entries or links. Only one founder leads from a blank log, once all have taken its id, so two attempts end in one cluster.
- **N2.** An address changes only by command. Two processes admit each other only if they have the same application and lineage, the newer of their maps has both at their configured addresses, and each is the one that answers there. A blank node takes a lineage only once admitted. A move takes effect only after the node has lost its vote. A link is dialed only to an admitted process, and accepted only from the lineage and incarnation that the map names.
- **N4.** What arrives late is refused. An operator's command carries a ticket from the leader, which honours it for 5 s, in that term, and not after a later one. An error says so if the command may still take effect. Requests on the control port are numbered across connections.
- **E1.** Wherever a [message or a keyspace event](../docs/clients.md#messages-and-events) may be lost, those who could have heard it are disconnected. A process numbers what it sends to other nodes, and repeats it, if need be through a third node, until they confirm it. A gap counts as a loss, and so does a process that ends without naming its last number.
- **G1.** A [gateway](../docs/clients.md#the-gateway) numbers what it sends to a partition, and sends no number twice. If a write's fate is in doubt, it logs a *fence*. Nothing that it sent earlier runs behind that, on any node. The fence's reply lists what did run, with the replies, and only the rest is sent again.
- **G2.** A change carries its request's number and reply, and every copy keeps them until the gateway's *floor* has passed them. A copy may drop a reply, or forget a whole session, but never one number. If it may have missed any, or the partition may have gone back, a write in doubt is answered `AMBIGUOUS`.
- **G3.** A client's requests to a partition go in *flights*, one at a time. In a flight, a request that has a write behind it is logged even if it changes nothing, and each runs only if the last such before it is logged.
- **G5.** A gateway checks the nodes' passwords only once a node has answered a request that it sent after the login came. Named users and functions follow [U2](one-order-of-rules.md).
- **C1.** A key that a client may [cache](../docs/clients.md#caching) is registered before its read is sent to the active. It leaves the registry only by an invalidation, as when a change to it is staged. That waits for no reply, and is repeated behind each reply for its key that it has passed.
- **C2.** A node invalidates a partition's keys when the map changes its epoch or its active, or its table is replaced. It lets nothing stay cached while it does not hear most members, is cut off or fenced, or its cluster does not sell.
- **C3.** To a node, a gateway's link is one caching client. The gateway invalidates a partition's keys when its route changes, when the link to its active ends, and while that has answered no ping of the last second.
- **B1.** The map counts the cluster's *turns*, and only the even ones sell. An active logs a new turn before anything else, and goes by the later of its log's and its map's. In an odd turn it expires nothing, and takes only a follower's writes and stale reads.
- **B4.** A switchover is a random number, which the standby's map names first. The standby sells only if it still does, and has each partition's log up to the source's new turn. The source sells again only once the standby has dropped it.
- **T2.** A request, other than a stale read, is evaluated only once most members have answered a question about the time that was asked after it came. A hold's start, its end and its being alive each need most of those answers, so nothing unconfirmed is logged. The majority is of the members, since a partition's copies can all be among the wrong clocks. A node's time moves forward only as far as most members support. In doubt, the request is refused.
- **T3.** When most wall clocks agree with each other and cluster time does not, the cluster mends that itself, and ends no hold early in doing so. An absolute expiry means the time on those wall clocks. A slew is a step that is spread out: a steady clock follows the wall clocks by at most 100 ppm. Cluster time never goes back past the map's floor. A restarted process goes on with the steady clock of the one before it, until its machine reboots. Rebooted clocks alone cannot outvote one that kept running.
- **T4.** A node tells the time to no peer whose map lacks the last forced election or recovery. Such an election ends only once every live member has that map, so T2 stops the nodes that it left out.
- **D1.** Disk use and restart time follow the live data, and [checkpoints](one-pace.md#checkpoints) write what changed. No partition can hold back the reclaiming of the log, and a node whose log is full takes no more. Records that memory cannot keep for a catch-up wait on disk. A partition that still outruns the copy is slowed, alone, until that copy is in step, unless the copy is too slow to be worth waiting for.
- **D2.** The [memory limit](../docs/operations.md#memory-and-disk) is on what the process really holds, and the disk bounds the data, on every copy. Tombstones, overdue keys and stranded pages go before a write is refused. A full node tells its peers, whose actives refuse growth in the partitions that it holds and in no other. One that only waits for a checkpoint holds up no partition that has a majority without it. The map has each partition's size and each node's capacity, and a move starts only if all that its target is then assigned fits. A node's configured limit also counts while it is away. A catch-up that no commit waits for starts only if there is room. A copy takes changes that expand in memory only a few at a time.
- **D3.** A run never changes, and its file is kept while anybody reads it. A [merge](merges.md#which-runs-are-merged) counts only once the manifest names it. A block is checked at each read, and a bad one is neither served nor sent on. The data leaves room on the disk for the log and for merging the largest stack.
- **D4.** A table keeps in memory every key and tombstone that its runs lack, and may [evict](eviction.md#what-stays-in-memory) any other. A job that lacks a block does not wait for it: its result is dropped, and it is repeated once the block is pinned, with the same seed. One that has read `TIME` keeps that time, whatever it waits for, and requests that are over 40 ms later wait for it. A copy that meets a bad block fails, as in I7. Unless a change needed that block, it still gives snapshots to the other copies.
- **D5.** A bad block costs at most its own keys, or if its index is lost too, those between its sound neighbours. An operator can have a failed active [mended](../docs/recovery.md#bad-blocks): it takes those keys from a copy with the same history, or gives them up if told to. The result takes the next seqno, and nothing is served until a majority has synced it.
- **D6.** [Expiry](expiry-from-lists.md#the-walk) finds keys on disk in their runs' lists of deadlines. It deletes one only if memory lacks it and every newer run certainly does. An entry stays due until a committed change has replaced it.

## F4: enough answers

- Any unproven copy may have forgotten. Once all copies have answered, only the *lost* ones are taken to have: those that are empty, damaged, or shown by the boot record or a peer's mark to have gone back.
- So with three copies, an election needs two proven ones, or all three with at most one lost.
- With five, it needs three proven ones, or all five with at most two lost.
- If no copy is proven, the election waits until one has links to most copies.
- The election after `recover` accepts copies that have gone back.
- Some answer must also have reached the last epoch that the map knows to have committed.

Without enough answers, the partition waits until an operator vouches for the disks or forces it, unless F7 decides the election.

## F5: voters that forget

- A restarted voter gives the remaining voters 1 s to answer. It votes for no log that is older than a running voter's, or than an entry that any node knows to be committed.
- Only proven voters can stand in for a silent one.
- Each life of a voter is a *run*, numbered above its earlier ones, and the other voters sync that number first. Every Raft message carries the newest runs. A process that hears of a newer run than its own neither gives nor counts a reply.
- The set of voters changes only through a joint membership, so that a restarted voter asks the old ones too.
- A dead voter is demoted after 3 s, so that another can restart without it. One of three whose process is gone is demoted after 0.5 s.

## N3: recovery

- Every survivor syncs the new lineage before any announces it. `recover --copy` replaces no lineage.
- A node that hears that its lineage was replaced is fenced: it keeps its data, serves nothing, and tells its peers.
- Two lineages that replaced the same one fence each other. `seal` fences a lineage ahead of its replacement.
- Twice a second, every member calls the addresses that recoveries left, and those of the last 64 moves and removals. The members share the older ones, and each calls all of them in turn.
- A new process listens for such calls for 1 s before it registers, unless most voters serve already. It registers in no map that lacks a move or removal that it has heard of, and admits no peer while both lack it.
- A committed move or removal outranks a later map without it, also after a restart. A member that has served in such a map is fenced.
- To show that, a folder notes its *provenance*: its own registration and the newest, each before its data path hears of it, in both the Raft file and the data's label. If it has missed a move or removal, the map must have those among each member's last 16.
  Such a folder also *rewinds* before it is admitted: it drops the runs and Raft entries that it has taken since it last noted a registration.
- `recover --replace` lets the named nodes listen for 1 s too. It starts from no map that lacks a move or removal that they have heard of, and takes no member that was fenced for serving in one.
- Folders of a release without lineages elect no leader before `upgrade`. They are fenced if they start at an address that their cluster has left.
- A sole voter leads only in the run that was recovered, unless it is the only founder.
