# A certificate login's refused `MULTI` lets half a transaction apply

Rank 1. Fixed. It came from the fix of [Y15](y15-old-rules-are-served.md), and was never released.

**Found by** a tester (a model). A connection that logged in by its certificate uploaded one transaction while its node had no majority for 1.8 s. `MULTI` and 999 commands were refused, and the other 1,001 were applied one by one.

**Cause.** Until its login was confirmed, any command of such a connection could be refused, and later input got a new chance. Only `NOPERM` made a refused `MULTI` close the connection.

**Fix.** `seats/src/port/session/after_refusal.rs` decides what follows each refusal:

| Refused | What follows |
|---|---|
| Any command, since a certificate's login could not be checked | The connection closes. |
| `MULTI`, `SELECT` or `WATCH`, while the certificate's user does not exist yet | It closes. |
| `AUTH` or `HELLO`, since the password could not be checked | It is logged out, so nothing runs as the old user. With a certificate, a subscription or tracking, it closes. |
| `SELECT` or `READWRITE`, for the user's rights | It closes if input has arrived behind that command. |

**What stays as on Valkey.** After a wrong password the old login stays. After a malformed `MULTI`, a `SELECT` of a wrong number, or a denied one with no input behind it yet, the connection goes on as it was. Input that arrives later cannot be told from that of a client that has read the error.

**Cost.** Those clients must connect or log in again.

**Tests.** `a_refusal_before_a_certificate_has_logged_in_ends_the_connection` in `tests/access/client_certificates.rs`, and the two named `input_behind_…` in `seats/tests/port/restricted_users.rs`.

**Wrong guess.** At first any refused `SELECT` closed. Two tests of odd arguments failed, and were right: a wrong number is an ordinary error on Valkey and on 0.8.0.
