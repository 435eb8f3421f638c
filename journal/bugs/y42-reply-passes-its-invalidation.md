# Y42: a write's reply passes its own invalidation

Rank 1, fixed. Two testers, both models, found it.

**How it showed.** At a busy gateway with several threads, 1 to 3% of writes were answered before their own client's cache was invalidated. So `set; get` could give the old value.

**Cause.** Each thread's link brings the same invalidation. The first thread took the key out of the registry, unlocked it, and only then told its readers. The writer's thread found nothing, and passed on the reply. An inbox had the same race: it woke its owner after unlocking, and a second thread that found mail there woke nobody.

**Fix.** Readers are told under the slot's lock, and woken under the inbox's (rule C4).

**Test.** `no_invalidation_returns_while_another_thread_has_yet_to_wake_its_reader` holds one thread inside the waking, for each race.

**Cost.** A slot stays locked while its key's readers are told, so a tracked read of that slot can wait for thousands of wakings. Writes with nothing cached pay nothing.
