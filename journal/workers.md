# Like workers, which take any stage's turn

[docs/architecture.md](../docs/architecture.md#threads) describes the result.

## The problem

One loop on one core spent 13 µs of CPU on a write. A node of three cores spent 20 to 60, while its one table thread was full and other cores idled.
Its threads woke each other for tiny batches.
