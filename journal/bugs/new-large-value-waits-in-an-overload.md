# In an overload, a light client's one large write waits for seconds

Rank 2. Fixed. No release had it.

**Found by** a tester (a model) who ran light clients beside 400 deep pipelines on each of three one-core nodes.

**How it showed.** A lone `SET` of 1 MB took 6 s in the median and up to 9 s. On 0.8.0 it took 0.2 s.

**Cause.** Since the commit "Let no wait for a turn make a request late", a connection with more in its socket counts as a backlog. So did one in the middle of a single long request. While the port's memory is short, nothing is read ahead, so that request got one read of 64 KiB for each pass through all the deep pipelines.

**Fix.** A connection that has no request open, and started none in its turn, is no backlog. Once it starts one, what is left in its socket is.

**Test.** `a_lone_long_request_does_not_queue_with_the_backlogs`, in `seats/tests/port/flow_control.rs`. With the fix, the tester's 1 MB write took 0.15 and 0.18 s in the median of two runs, and at most 0.45 s.

**Cost.** A pipeline of long requests reads its next one outside the backlogs' line whenever all its earlier ones are answered.
