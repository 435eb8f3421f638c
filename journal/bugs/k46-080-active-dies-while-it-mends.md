# K46: an active that died while it mended had to be emptied

Rank 3, after several faults. Fixed. A known issue of 0.8.0, found by a developer, a model.

**How it showed.** The others elected another active. The node came back with commits that this lacked, and stayed out of step until an operator emptied its folder.

**Cause.** A failed active can give no snapshot, so a mending cannot wait for a majority. It commits its log alone, and the mended state takes one more seqno. That looked like the loss of acknowledged writes.

**Fix.** The journal says which seqnos a mending has committed alone. A copy that differs from its active only in those asks for a whole snapshot, and keeps its own state until that has come. Meanwhile it can supply `mend`.

Our first fix had it start again empty, unless the active had failed. That [lost seats](new-mended-copy-is-thrown-away.md).

**Cost.** One more kind of journal entry. The copy is sent the whole partition.

**Tests.** `an_active_that_dies_while_it_mends_rejoins` and `a_mended_copy_stays_whole_until_the_new_active_has_sent_all_of_its_own`.
