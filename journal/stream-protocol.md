# The stream protocol: fewer states than the first sketch

The first sketch had accept, rollback and refusal as three answers to an open, an election query
message, open prepares inside snapshots, and replies that are evaluated again after an abort. Each
is a place for a bug of the kind that other systems have had. These are the simplifications, and why
each keeps the rules. They were reasoned before any code ran; the simulator is the check on them.

## A refusal is an end

"Exactly one end" is hard to audit if some streams end by refusal and some by an end message. So a
refusal, and a rollback too, is an end with a reason. Every open gets exactly one end, and a trace of
the wire can be checked by counting.

## The map is the election query

A node that sees a raised epoch with no active promises it and reports its position. A separate query
would need its own retries, and could overtake the map, so that a node knew of two epochs at once. A
loading node reports nothing, which is all that a "loading" answer would say (S9). Reports are
state, not events: the latest for each partition is resent to a new Raft leader.

## Snapshots carry no open prepares

A snapshot is taken at the producer's commit point, and only when the records that the consumer needs
have left memory. Everything uncommitted is still in memory, so the snapshot's end is beyond the
consumer's last record. It replaces the consumer's whole tail, the position only moves forward, and
open prepares follow as ordinary batches. Known failures 1, 20 and 27 all live in the code that this
leaves out.

The other option was a fuzzy scan plus the changes made during it. It needs no copy-on-write, but
every embedder's changes would have to be idempotent, and a snapshot would have two positions.

## Dependants of an abort are refused, not evaluated again

Evaluating a refused `SET NX` again means keeping every request's bytes until its answer, on the
fast path, for something that happens only after 1.75 s without a majority. They get `TRYAGAIN`, which
is true, and clients resend it.

## A reply waits for the whole pending tail

Tracking which prepares a read really saw would let some reads go a sync sooner. It would also let
replies of one partition pass each other. One queue per partition, in order, is simpler, and a read
has to wait for a ping round anyway.

## Replies survive an election that the same node wins

When a replica dies or stops, the epoch of its partitions rises although their actives are fine.
Failing the requests in flight would make every rolling restart visible. A write's fate is in the
history: if its seqno commits within the branch in which it was written, it happened. A read is still
good if no other node's branch has come between (`reign` in `copy.rs`), since an elected copy holds
every committed record.

## Commit notices are lazy, and are not journaled

A notice for each commit would be a third message for most writes, because a partition seldom has
two writes in one batch. Notices ride on the next batch, or go out together every 25 ms. A bare one is
not written to disk: a commit point that is too low after a restart is repaired by the next stream.
