# Y10: strangers get clients closed, and idle logins push out a gateway's links

Rank 2. Fixed.

**Found by** a tester (a model). Thousands of connections that never logged in each sent most of an `AUTH`, and a client that was in the middle of a large `SET` was closed. At a full port, idle connections closed a gateway's link, and so its subscribers.

**Cause.** Both are a wrong choice of who gives way. When buffers took too much, the port closed the largest, whoever it was, and a stranger may hold only 16 KiB. And a connection stays a guest until its first command, which a gateway's link never sends, so it was always the oldest guest.

**Fix.** Strangers that hold any buffer are closed before every client. A link counts as a client from its greeting.

**Cost.** Under memory pressure, a login that is half read can be closed where a large client would have been.

**Tests.** `strangers_that_use_up_the_memory_are_closed_before_a_client_is`, in `seats/tests/port/connections.rs`, and `idle_logins_at_a_full_port_close_no_link_of_a_gateway`, in `tests/access/gateway_files.rs`.
