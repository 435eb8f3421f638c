# A backup that has succeeded sometimes dies of SIGABRT as it exits

Rank 3. Fixed.

With TLS on the client port, about 2% of runs printed "complete to", and then ended with signal 6. Nothing was lost. 0.3.0 has it too.

**Found by** an independent tester of the operator's tools (a model): 11 of 630 runs, and none of 814 without TLS.

**Cause.** `main` returned while another thread began a handshake. The core file shows that thread aborting as aws-lc seeds its random generator, and the main thread in the exit handlers,
where aws-lc's destructor frees the generator's shared seed source. Any command or node with a thread left over could do the same.

**Fix.** `exit_code`, through which every command and node ends, registers an exit handler that calls `_exit`. It is the last to be registered, so no other handler and no library's destructor runs.

**Not chosen.** Joining every thread would make an exit wait for nodes that do not answer, and each new thread could bring the fault back.
Calling `_exit` in `exit_code` itself would skip the drops in an embedding program's `main`, and the flush of standard output.

**Cost.** An embedding program that uses `exit_code` loses its C libraries' exit handlers, and with them the flush of C's own buffered files. So does a coverage or heap profile that is written at exit.

**Test.** `no_library_destructor_runs_beside_the_threads_of_a_command_or_a_node` in `tests/surroundings/pipes.rs`. The race is too rare for a test, so it has the loader report destructors.
