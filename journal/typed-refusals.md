# Refusals are a type

The table wrote four refusals as reply text, and six places matched strings to find them. Each list lacked one ([Y32](bugs/y32-refusals-were-text.md), [Y33](bugs/y33-phpredis-reads-standby-as-free.md)). None of the options below was timed: the hot path gains one test of a byte.

## How a table refuses

| Option | Verdict |
|---|---|
| `evaluate` returns an enum | The cleanest, but it breaks every embedder's table in a release that only fixes bugs. |
| An `io::Error` that carries the refusal | It cannot carry a change, and an error otherwise stops the node. |
| `Call::decline` | Chosen. Tables that wrap another pass it on unchanged. |

## Expired fields

A refusal drops its change, but this one's change deletes 10,000 fields, which lets a resend get further. A refusal that keeps its change would have been a second kind. If the node can stage that change, it can as well evaluate the request again behind it. That is `Decline::NotYet`. The client sees no error, unless the deletions outlast its time limit.

## What `OOM` does to a pipeline

| Option | Order | A full node |
|---|---|---|
| Only that command, as on Valkey | `SET new` is refused, and `DEL old` applies. A later push can pass a refused one. | Serves the rest |
| All behind it | Kept | A shared connection that keeps writing loses most of its reads, for as long as the node is full. |
| The writes behind it | Kept among writes | Serves reads, and deletions that come by themselves or later |

We chose the last. Refusing only the growing writes would spare deletions, but only the table knows whether a script grows, and it would still let `DEL old` through.

## What still looks at text

- The guards for libraries go by a reply's first word, through `Code::split`. So do the libraries, whoever wrote the error, a script included.
- phpredis tells a limit's `ERR` from a command's own by 18 phrases. Throwing at every error would delete that list, but programs test for `false` after `BUSYGROUP` and their scripts' errors.
- Tools are clients, and see only text.

The first version kept only a chain's first refusal. If that was `OOM`, a read behind it could get `MOVED`, and the next read be served. The simulator found that in 1 seed of 500. A chain now also keeps the first refusal that covers reads.
