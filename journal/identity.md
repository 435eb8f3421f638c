# Founding, and telling a node from its copy (rules N1 and N2)

## The problems

Both were found on real nodes of 0.1.0, with default settings.

- Three founders of a cluster that had grown to six were emptied one at a time, and then started while the others were
  paused. They founded a second cluster, and granted holds on seats that were held.
- A running cluster's folders were copied and started on other ports. The copies found the live nodes' addresses in their
  map, took over their links, and left the live cluster out of step.

## Founding

Nothing on a blank disk says whether the cluster is new, so an operator must.

| Option (reasoned, not built) | Why not |
|---|---|
| A flag in the config, or a marker beside it | It is still there after the next wipe, or comes back with the config. |
| Wait longer for the others | Any wait is shorter than some outage. |
| Only keep blank nodes from campaigning | Three blank founders would still finish their recovery (F5) on each other's word, and then vote in the real group. |

So a blank log ends no recovery and wins no vote until `found` allows it, in memory only. `found` asks every founder first, and
listens for 3.5 s, in which the members of a live cluster dial their absent peers. `dev` and the tests start every node
themselves, and skip that wait.

If all the other nodes are unreachable, `found` cannot know of them. The two Raft logs would then have equal terms and indexes
with different contents, which Raft cannot detect. So each founding has an id, which goes with every control message. A check
in the handshake alone would miss connections made while both ends were blank.

**A cluster of one still cannot grow.** With founding explicit, we lifted that refusal, and a test of an emptied founder
passed. But a disk restored to before the growth is not blank: it holds a whole cluster of one, which needs nobody's word to
serve. One forgetful disk would sell seats twice, so the refusal is back.

## Copies

A copy has the original's id, certificate and disk.

| Option (reasoned, not built) | Why not |
|---|---|
| Refuse a new address | Nodes must be able to move, and whole clusters too. |
| Check only a link's incarnation against the map | The copy's Raft group hands out the same numbers. |
| Only ask whether the holder still answers | While a live node is down, its copy is let in, and then belongs to two Raft groups. |
| A new cluster id when a majority moves | The minority that stayed needs a way over, and a copy could take that too. |

We use three checks, at both ends of a control connection:

1. The two configs share a founder's address. A full copy shares none, so it never matters which live nodes are down.
2. The newcomer answers at its own address, and no other process at any that is known for its node. A port that takes
   connections and says nothing is a paused holder.
3. A node takes a new address only once the leader no longer hears the old process, which covers a peer that alone is cut off.

Links follow the control plane, so their hello did not change. The copy's map has the original's addresses at first. So a moved
node shows clients no map until every member that is alive in it is confirmed, and admin commands apply check 1 too.

What remains: a copy that keeps some of the original's addresses cannot be told from a move. If the original is cut off, the
copy takes its name, and the original stops when it returns. Until the copy had registered, two processes could vote under
one id, and [that lost an entry](control-simulation.md#what-it-found) in simulation. The copy now waits.

## Other applications

`init` writes the same configs for every program, so a seat store on an empty disk could join a ledger cluster. The introduction
on a control connection now names the application, which made it version 3. An optional field would have kept the version, but
let in any program that leaves it out. Links follow the control plane, so their hello is as it was. The name is not in the map:
founding needs every founder, so all who ever joined have been compared.

A folder's owner was checked only after the application had opened its own files in it. That check now comes first.
The tests are `cargo test --test ledger strangers`.

## Checks

`cargo test --test identity` has 13 tests on real nodes. Against the program of 0.1.0, 12 fail: the wiped founders grant all
64 held seats again, a link from an unknown incarnation is accepted, 700 idle connections take 699 descriptors, and a node with
5 s lookups has not rejoined after 25 s. Five of the 12 fail only for want of a new log line. The restart on all-new addresses
passes on both.

## What went wrong

- Check 3 first used the map's word on who is alive. A cluster on all-new addresses then never started: the coordinator
  declares nobody dead while it hears nobody.
- Two added nodes that moved at once knew only each other's old address. A recovery's answer now says where peers were found.
- The bound on idle connections first closed silent ones before others, and took "readable" for "has sent". A new socket counted
  as readable at once, so the newest connection was always the victim, and a flood of 350 kept a peer out for the test's
  whole minute. It now closes the oldest of the largest group.
- A refused link first got no hello at all, which broke a peer that was written to the protocol.
