# The audit log, named admins and client certificates

## The problem

A model that tried 0.7.0 as a seller's platform lead gave 50 wrong passwords and earned a `NOPERM`, and no node logged a line.
Flushes and changes of users were logged with an address, but all admins shared one password, and drains and rebalances were not logged by the node that took them.

## The limit

An allowed request needs no work for this, and a refused one must not be able to fill a disk.

By reading, an allowed request gains one branch. A named user's script carries about 8 more bytes, for its client's address. Neither was timed.
A flood of 3,000 wrong passwords gives 20 lines in each 10 s, and counts that add up to the rest, which a test checks.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The bound | Lines in 10 s, for each kind, and within that for each user and host. The rest are counted by sender. | One bucket for all: wrong passwords would hide an admin's action, and one noisy host all others. |
| When counts are logged | By a thread that the first omission starts, and when the port stops | With the next line: an attack's last period would never be reported. |
| A failed login's name | Only if that user exists. `ACL LOG` has it as given, as on Valkey, and so is only for admins. | As given: people type passwords there. |
| Denials in scripts | Logged on the table thread, with an address that the program carries | Reading the reply at the port: `pcall` hides the error, and a script can forge one. The request's ticket: behind a gateway it names only the gateway. |
| Who is an admin | The rule `role=admin`, on top of the commands' rules | Whoever has `+@admin`: the upgrade would promote every application with `+@all`. |
| Whom a certificate names | A user with `certificate=on` | Every common name: a company's CA signs for people whom the store's admin never chose. A setting of the port, as on Valkey: it would have to be repeated on each node and gateway. |

A named admin cannot run a gateway, which is sent the admin password. It cannot act on a node that is cut off either, so `recover` still needs the shared password.
A client certificate puts a name in the log even then.

## A withdrawn password at a gateway that is cut off

A gateway learns the passwords from the nodes. Cut off, it took an old one, and that connection stayed. It now answers `LOADING` once its last answered ping is 3 s old.
So in a long outage new clients cannot log in, where before they logged in and waited. A login in the first 3 s of a cut still stays, like one just before the withdrawal.

Named users had the same hole, on nodes too. **Wrong guess:** that they could be refused in the same way. A test showed why not: a cluster library must get past its login at a cut-off node to be sent elsewhere.
Their commands are refused during the cut anyway, so such a login is only marked, and ends when a change of rules withdraws any of that user's ways in.

## What is left

- The log is standard error. It is not synced, and a full queue drops lines and counts them.
- A script that is evaluated again, for any reason but missing blocks, is logged again.
- The `NOPERM` of a queued or blocked command whose rules changed is not logged. Nor are the bulk writes of `restore`, `import` and `standby`.
- Certificates have no revocation lists, and `status` does not report when the clients' CA ends. `bench` and `chaos` take no `--user` or certificate.

## In detail

This describes commit `121f299e`.

### The lines

Nodes and gateways log these, with the target `audit`. A line has the user, the client's address and the name in its certificate.

| Line | For | Most in 10 s |
|---|---|---|
| `a login failed` | A wrong password or a refused certificate | 200, and 20 for one user and host |
| `a command was denied` | `NOPERM`, also in a script that catches it | The same |
| `a client's change` | Changes of functions, and `FLUSHDB` of databases 1 to 15 | The same |
| `an admin action` | Admin commands that change something, changes of users, flushes, `CLIENT KILL` and `UNBLOCK`, and `ACL LOG RESET` | 5,000 |

The rest are counted by user and host, in `lines were left out`. A line can have a key's name, but no value or password, and no name of a user that does not exist.
A script's denial is logged by the node that runs it, and again if it has to run again. Logins that succeed are not logged, and nor is what [a change of rules](../docs/operations.md#users) cuts short.
The log is standard error, and is not synced. Send it to another machine, and keep `audit=info` in any `--log` filter.
