# The upgrade takes a command (rule N3)

## The problem

[Lineages](lineages.md) let the first leader after an upgrade draw an id by itself. That was one more guess: it took any folders of 0.5.0 that could elect a leader for the cluster.
The new protocol also could not tell a node of 0.5.0 anything, and the converted map dropped the addresses that a takeover had given up. So machines that 0.5.0 would have stopped sold from old data.

We ran each case on real processes, once for each cell. In the first three rows, one of five nodes took over on 0.5.0, and three were added. In the others, three nodes were upgraded, and moved with `recover --replace`.
Then the stale machines started, and a client wrote to them for 10 s.

| The stale machines | They run | Survivors on 0.5.0 | On `a610a83` | Now |
|---|---|---|---|---|
| Four given up, who know the survivor | 0.5.0 | All exit, no write | Take writes to the end | All exit, no write |
| The same, after the survivor was removed | 0.5.0 | All exit, no write | Take writes to the end | All exit, no write |
| The same | The survivors' version | | Take writes to the end | Fenced, no write |
| The old site, restored from before the upgrade | The survivors' version | | Takes writes to the end | Fenced, no write |
| The same | 0.5.0 | | Takes writes to the end | All exit, no write |

## The fix

1. **Old folders campaign only after `braidstream upgrade`.** The permission is in memory, so no snapshot has it. This also holds for machines that no survivor can reach, which 0.5.0 could not stop.
2. **The cluster calls the addresses that an old takeover gave up.** They come from the old map's record, and for 0.2.0, which kept none, from its members and the config.
3. **A node at such an address is fenced if it comes from the same founding,** whatever id it has drawn. That covers an `upgrade` typed on the wrong site.
4. **A node of an earlier release is told to stop in its own protocol** (`old_protocol.rs`). Its fellow members are then called too.

We had rejected rule 3, since an old drill that had given up the real nodes would fence them. Rule 1 answers that: a drill fences nobody unless an operator calls it the real cluster,
and the command refuses while a given-up node answers.

| Option | Verdict |
|---|---|
| Only rules 2 to 4, with no command | Stale machines sell until they are reached, and an old drill stops production by being started. |
| `recover --replace` as the step | It needs every node, and starts each backup again. |
| `found` as the step | Scripts repeat it, since it never changes a cluster that exists. |
| Tell operators to wipe given-up machines | That was the warning which we had. A machine that is lost cannot be wiped. |

**A wrong guess.** We took it that 0.5.0 speaks first, and so dialed it in silence. Its listener waits for a first byte, and the run on real processes showed that nothing stopped. The caller now sends the magic, and reads before it names a version.

## What remains

- A machine that runs an earlier release and calls no survivor sells until one calls it, which each does once a second. Its program cannot be changed, and a cut may keep any call from it.
  At first only the leader called, and stale nodes of 0.5.0 took writes until 0.6 s and 0.8 s in two of three runs. Every member now calls, as in 0.5.0. That shortens the window, and does not close it.
  A wrong `upgrade` has the same window, if it comes before the first call: 0.7 s in one run.
- Version 0.2.0 heeds only the verdict on a call of its own, so nothing can stop one that calls no survivor. That comes from its source, and was not run.
  The three cases with an old program were also run with 0.3.0 (`5978f11`). All its nodes exited, in one case after a write at 0.5 s. No test covers its protocol.
- The members that the stale side added later are known only from its own nodes, and are forgotten in a restart, as in 0.5.0.
- A stale side of 0.5.0 that has removed a survivor does not believe it, so that survivor fences itself. No test has this case.

## Tests

`crates/control/src/tests/upgrade.rs` has the wait, and a handshake that was recorded from 0.5.0. `tests/identity/upgrade.rs` restores a replaced site on real processes.
