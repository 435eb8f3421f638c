# A long request waits over 2 s behind hundreds of uploads

Rank 2. [Fixed](../request-age.md#length). What follows describes 0.5.0.

While hundreds of clients upload megabytes each to one node, another client's request of over 128 KiB can wait 3 s or more, and then get `TRYAGAIN`. Smaller requests are not held up.

**Found by** a tester (a model): behind 400 uploads of 8 MB on one client thread, a write of 200 kB took 2.5 s or more in 4 runs of 4. Behind 200, it took up to 1.6 s.

**Cause,** from reading. Long requests [are read oldest first](k66-large-requests-and-tls.md), and none can be refused before it has been read.

**Options.** Neither was tried. Reading the shortest first could starve the longest. Discarding an overdue request as it arrives needs a parser that keeps nothing.

**Test.** `a_request_passes_longer_ones_but_a_stream_of_such_starves_none`, in `seats/src/port/long_requests.rs`. It shows the queue alone.
