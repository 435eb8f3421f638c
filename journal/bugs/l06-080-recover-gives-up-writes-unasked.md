# L6: `recover` gives up writes that it can see, with no `--accept-data-loss`

Rank 1. Fixed where anything shows those writes. The rest is [a limit](../old-machines.md#why-no-node-can-prevent-it).

**Found by** a model that read the limits against their proofs. The proof shows that nodes out of reach cannot be known of. It does not cover what the named nodes do know.

**How it showed.** `recover --replace` needed the flag only if a member was left out or empty. In each of these cases it said that every write in the folders was kept, and went on:

| What it ignored | What was lost |
|---|---|
| `--replace A,B` names a lineage beside that of the data. Sealed hosts can name their successor. | All that the other lineage had sold |
| A boot record, or a named peer's mark, shows that a folder is old. The election after a recovery ignores that on purpose. | The folders' later writes |
| A node answers sealed or fenced at the address that a named copy of it has left, and the copy has no seal. | The writes between the copy and the seal |
| A peer has told of a member that joined after the folders' map. | All since that map |

**Fix.** The plan lists each, and the command changes nothing without the flag. So it also fences nobody. A drill needs no flag for old folders: it gives up nothing of its original.

We did not make the election after a recovery honour old copies instead. By then the real cluster would have been fenced.

**A wrong guess.** We first believed every boot record. But a record only shows that a folder is not the one that last ran at its address, so four tests in which a cluster moves away and back demanded the flag for no loss. For a node that changes its address, only marks and seals now count.

**`upgrade`** needs no change. It begins no recovery, so its elections count old copies as lost, and wait for `force-election --accept-data-loss`. It refuses if the node is fenced, or if a node that was given up runs.
Folders that have heard of a later move admit no peer, and so elect nobody. This is from reading.

**What is left.** Stale folders that agree with each other, and that no current node reaches, have the bytes of a cluster that lost power. They can still be recovered, and then fence the real cluster when they meet it, as a lost site's survivors must.
A move that is done a second time from the same folders, on machines that have served since and have not rebooted, also needs no flag. Their boot records could show that, if they named their lineage. That is not built.

**Cost.** `recover --replace` waits for the named nodes to load, and after 30 s asks to be run again. One old folder needs the flag even where the others have every write, as an empty one does. A node of 0.8.0 does not say that its copies are old.

**Tests.** `tests/identity/stale_recoveries.rs` has the first three cases. The fourth has none.
