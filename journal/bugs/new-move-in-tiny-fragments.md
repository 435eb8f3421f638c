# A simulated move crawled in tiny fragments

Rank 3. Fixed.

The simulator's seed 4383 failed on `9317440`, since a move took longer than it allowed. The fault was the simulator's, and no user sees it.

**Found by** a search of the seeds, and traced later on that commit, by models.

**Cause.** The seed drew a window of 32 bytes for catching up, frames of 64 bytes, delays of up to 30 ms, and values of 64 KiB. [Before there were fragments](../paced-links.md), a long part
passed any window whole. Now rule S7 holds for it too, so the move carried one fragment of 64 bytes in each round trip. Two values took 2,048 of those, and the cluster had 60 s to come to rest.
Nothing was sent twice and nothing stalled. With no limit, the move ended after 65 s and the seed passed. In production that window is 4 MiB.

**Fix.** The simulator's 60 s leave out the time in which fragments flow, with pauses of up to 200 ms. It leaves out at most the longest round trip for each window's worth of the values that the tables hold.
So a cluster that sends no fragment has 60 s, whatever it stores.

**What is left.** The fragments of any stream count, so one that crawls also gives the others more time.

| Option | Why not |
|---|---|
| Draw no tiny window beside large values | Those seeds are what tests fragments best. |
| Always add the time that the values may need | We did at first. It excused a stall of minutes in seeds with large values. |
| Wait for as long as fragments flow | A snapshot that starts again for ever would pass. |
