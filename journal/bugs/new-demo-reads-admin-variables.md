# `demo` failed in a shell that was set up for a cluster

Rank 3. Fixed. It came with [a fix to `bench`](new-bench-finds-no-cluster.md), and was never released.

With `BRAIDSTREAM_CA` set, `demo` dialled its plain nodes with TLS. And `BRAIDSTREAM_PASSWORD_FILE` won over `bench --password`.

**Found by** a tester, a model.

**Cause.** The load's default options come from parsing its flags, which also read their variables. `chaos sick` and the comparison use them too.

**Fix.** The defaults read no variable. `bench` takes `--password`, then the password file, then `BRAIDSTREAM_PASSWORD`.

**Cost.** None.

**Tests.** `the_defaults_ignore_the_variables_of_the_admin_commands` and `bench_takes_its_password_from_its_flag_before_any_variable`.
