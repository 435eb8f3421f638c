# "Empty or damaged" just after a forced election

A tester (a model) saw `status` blame empty or damaged data when a survivor restarted after a forced election, and left it as a lead.

We reproduced it by killing a survivor as the command returned. The ten partitions that it named were just those for which the dry run had said that no copy was left. Their forced copies were empty, and
had not yet committed their first record. So the words are true, nothing is lost, and the `force-election` that they advise is the way on. In a run with a leader, and 5 s before the restart, nothing waited.

We left it. A forced election could clear the mark that a partition once had data, but that changes how stored logs replay, and a survivor's disk that was emptied just then would pass unnoticed.
