# Merges, checkpoints and scrubbers kept large buffers that nothing counted

Rank 3, fixed. A model noticed that `large_requests_stay_within_the_bound` took 643 to 695 MiB of its 699.

**Cause.** An allocator that recorded each large block showed about 200 MiB at the peak in buffers that had once held a value of 8 MB, or a change of 16 MB.
The checkpoints' writer had 155 MiB of that, and the two scrubbers 52. By our reading, a merge also held each of its runs' current values twice, which is 16 MB a run.

**Fix.** Writers and scrubbers give up such a buffer after use. A merge keeps only a few large values. Of the others it keeps the name, and reads the value again if it turns out to be the newest.

**What is left.** The blocks that requests and changes pin may take 128 MiB and more, which is the largest part beside the data. The log still copies a large change several times.

**Cost.** A merge may read a value of over 1 MiB twice, and such values get new buffers each time. Neither was timed.

**Tests.** `a_merge_holds_few_large_values_and_gives_them_all` and `a_writer_keeps_no_buffer_that_a_large_value_has_grown`.
