# Room for faults

[Node health](../docs/health.md#changes-under-load) says what was built.

## The problem

All of [the whole sale's](whole-sale.md) lost seconds came from its faults. `scripts/by-node` showed one run of `efac1a78` on a quiet machine, second by second. It lost 13.9 s.
In nearly every late second, one or two nodes had both shards full and 2.9 of their 3 cores busy, **while another had room**. A node carried about 135,000 writes/s, or 100,000 while it evicted.

| Step | Lost, s | What the nodes did |
|---|---|---|
| Moves | 2.1 | Each node spent a third of a core on them: 7% in sending, 9% in receiving, 7 to 17% in control, and the rest in the workers. They went on while requests waited 200 ms. |
| Kill | 2.9 | The actives were shared by count, so the survivors had 109, 135 and 105 thousand writes/s. |
| Return | 2.9 | Catching up tipped the busiest sender over. The node then got all its actives in one second, with its checkpoints behind and its brake on. Its requests waited 2 s, its weight fell to 34%, and that overloaded two others. |
| Drain | 5.2 | Ties went to the highest weight, so the node with 94% got **none** of the actives. Another had 150,000 writes/s. Its weight then fell to 55%, which overloaded both of its peers for the rest of the run. |

**The limit** is an even load: 117,000 writes/s on each of three nodes. Elections cost nothing that shows.
