# The port's guesses at a request's age and cost

## The problem

Five known issues of 0.5.0 came from the client port guessing how old, how long or how costly a request was. We looked for one mechanism for all, and found none:
they concern three queues and one eviction. What they share is a rule. Take the fact where there is one, and where there is none, choose an order that does not need it.

| Issue | The guess | Now |
|---|---|---|
| [Fresh requests get a burst's date](bugs/new-fresh-requests-get-a-bursts-date.md), [a pipeline stalls twice](bugs/new-pipeline-stalls-twice.md) | Unread input is as old as its backlog | It is read, so its date is known |
| [A long request waits behind uploads](bugs/new-long-request-waits-behind-uploads.md) | All long requests are alike | Its header says how long it is |
| [A crowd delays a newcomer](bugs/k74-crowds.md) | The new connections ahead are cheap | The newest goes first |
| [A steady reader is closed](bugs/new-steady-reader-is-closed.md) | A socket that takes nothing for 0.5 s has stopped | Still open |

## Age

The promise counts a request's wait behind up to 2 MiB of its own pipeline. The port read only 96 KiB ahead, and guessed the age of the rest. Now it reads the whole 2 MiB, and a request has the date of its read.
One rule says the rest of the promise: no request is older than the moment since which 2 MiB of requests and replies have moved on its connection.

Asking the kernel (`FIONREAD`, or receive timestamps) was rejected unbuilt. It knows only what is in our socket, and the bytes in doubt wait in the sender's.

**Cost.** A connection that outruns the node holds 2 MiB of input, in a buffer of up to four times that. This comes out of the first half of the buffers' budget, so it never brings on rations.
Its effect on the rate of deep pipelines was not timed.

## Length

While memory is short, long requests are read one at a time. The order is now that of fair queueing: first the one that would end first if all were read side by side.
Shortest first would starve long uploads. The length is that of the argument being read, so a request of many short arguments counts as short.

## Cost

Nobody knows what a new connection's script costs until it has run. Newest first serves whoever comes after a crowd at once, as with [TLS handshakes](tls-handshakes.md).
With that order in `Flows::enter`, the newcomer's test passes. One that comes in the midst of a crowd still waits for the rest of it.
The order alone failed 2 runs of 10. In a traced one, the newcomer had the number of a closed connection that had sent one costly script, and inherited its lane. That is fixed.
It can still happen if the newcomer's first request to the shard comes later in its connection than the old one's last did.
The order went in late, since it led simulator seed 1379 to [a fault of the clocks](freezes-add-up.md).

## What is left

- While clients' buffers take over half of their budget, nothing is read ahead, and unread input is still dated from when it was first left. Some tens of endless pipelines can bring that about.
  The date ends when the connection has caught up, or two reads in a row have emptied its socket. So fresh requests are safe, but a pipeline that stalls twice can still be late.
- An upload waits behind hundreds that are as long as itself.
- A slow reader's kernel tells us nothing until it has room for about 100 kB. At 25 kB/s that takes 4 s, and the request that waits for the memory has 1.5 s.
  Only a design in which nobody must be closed would end that, such as unread replies that go to disk.
