# Who is let in

In 0.1.0 one password did everything, any certificate from the CA was a node, and nothing could be
replaced without a restart. Silent connections counted against `max_connections`, and `status` needed a
place like any client.

## The admin password

| Option | Verdict |
|---|---|
| A second port for operators | One more address, firewall rule and certificate, and a break for every script. |
| A second Redis user | Admin commands would need a user name, for no gain with two roles. |
| The password decides the role | Chosen. `AUTH` stays as it was. |

Requests that only look are listed, and all others need the admin password, so a new request is safe if
its author forgets. A connection keeps the password that it gave, not a role. That is how a withdrawn admin
password loses its rights on connections that are already open. Clients' connections are left alone, as Redis
leaves them: closing a pool's old connections would be the client errors that rotation must avoid.

`CLIENT KILL` needs the admin password, or one application could cut off the others. To show who uses an old password, a list
of open connections was not enough: it misses clients that connect for each request. So a node remembers hosts for a minute.

## Names in certificates

A node's certificate now has a second name with its id, and the id in a link's hello or a control
connection's introduction must match. The map remembers removed ids, so their keys are refused by every node,
also after a restart. `init --add` never gives an id out twice.

| Option for removal | Verdict |
|---|---|
| Refuse ids that are not members | A node with an old map would refuse a leader that joined since, and never catch up. |
| Revocation lists | One more file to copy to every host, and forgetting it fails open. |
| Removed ids in the map | Chosen. The field takes the place of a stored flag, whose two values still decode. |

Certificates from 0.1.0 name no id. Refusing them would have stopped every upgraded cluster. Tying them to
their host fails where nodes share one, or move. So they pass for any node that is not removed, `status` says
so, and replacing the CA ends it.

Names were first matched as TLS matches hosts, so `*.braidstream.internal` had the nodes' name and no id. They are now
compared as written.

Two gaps remain. A node that is no Raft voter knows of removals only once it has heard from the leader after
a start. And a connection that is open outlives its certificate's CA, until either end restarts: closing
both of an active's links at once would abort writes.

## Reloading

The files are read every second and compared with what was last taken up. Watching them would miss swapped
links and network file systems. A new certificate is tried the way a peer would try it before it is used,
because links stay open, and a mistake would otherwise show only at the next reconnect, days later. The config,
the `[tls]` files and the `[client_tls]` files reload separately, so a bad certificate does not hold up a
password.

At first a reload took up a missing `password` if the node listened on loopback, and logged "reloaded" for any change of the
file. Warning and opening anyway was weighed, but a slip in an editor should not open a node, so the old password stays until
a restart. The rest of that file is still taken up: a withdrawn admin password must not wait for it. Only what changed is logged.

## Errors that quote

The TOML parser prints the line of an error. We first hid it when the entry looked like a password's, which missed an unquoted
word in a list over several lines, a misspelt key and a comment. No guess can be complete, so no line or value is quoted: an error
has the line number, the keys that were accepted and what was expected. That hid misspelt keys too. A word of letters that is
within two edits of one of our keys tells nobody a password, so it is now named, as is a key that stands under the wrong header.
The same search found two ways to print a private key: pasted in place of its file name, and with its line breaks lost.

`init --add` failed with another CA because it rebuilt the issuer's name from the cluster id. It now reads
the name from the certificate. rcgen keeps only one of each part of a name, so it cannot sign for a CA
with, say, two `DC` parts. Each certificate is tried before it is written, and a signing request is the way round.

## Full ports

A time limit on logging in does not help: a flood refills the places faster than they expire, and without a
password there is no login to wait for. A few places kept for operators can be filled in the same way. What
always works is to accept the newest connection and close the oldest that has not yet acted as a client.
Accepting has a thread of its own, so that it can wait for that close, and the count of descriptors holds.

The first design gave a connection its place when it logged in, which would have refused `status` at the
limit again. Places are now taken at the first command that is not `AUTH` or `BRAID`.

## Measured

Three nodes with the data and certificates of 0.1.0 took 60,000 on-sale writes/s for 22 s, while an admin
password was added, new passwords were listed, the certificates were reissued and the CA was replaced. There
was no error, and 951,279 keys read back right (one run, a dev build). `bench` keeps its connections, so
`cargo test --test access rotation` covers the rest: its clients reconnect over TLS every 20 writes.
