# TLS provider: aws-lc-rs

**Problem.** The plan was rustls with ring, for its small build. On the first compile, rustls
0.23.49 warned that `crypto::ring::default_provider` is deprecated, "no support for post-quantum
algorithms". CI denies warnings.

| Option | Outcome |
|---|---|
| ring, with the warning silenced | Passed the socket tests. Starts a new product on a provider that rustls is retiring. |
| aws-lc-rs | Passed the same tests. Needs only a C compiler, which Lua needs anyway. |

**Choice.** aws-lc-rs. The two were not compared for speed.

**A wrong guess.** The first warning was about `ClientConfig::builder()`, and I expected it to go
away with the other provider. It does not: 0.23.49 wants the provider named in every case.

**Names in certificates.** Peers check one fixed DNS name and the cluster's own CA, not the host.
A route through NAT or a proxy makes the dialled host differ from the advertised one, and what
matters is that the peer belongs to the cluster. The cost is that any node's key can pose as any
other node.
