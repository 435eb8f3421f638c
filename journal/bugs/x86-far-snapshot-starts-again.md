# X86: on a far link, a snapshot starts again after each short cut

Rank 2, fixed. A tester, a model, found it.

**How it showed.** With a round trip of 70 ms, 7 of 9 cuts of 0.5 s threw half a copy away.

**Cause.** A far link's windows grow up to four times. The producer still kept only one plain window of chunks, so it no longer had the first that was lost.

**Fix.** It keeps as much as the grown window. That costs up to 12 MiB more for each snapshot on a far link.

**Test.** `a_snapshot_resumes_on_a_far_link_whose_windows_have_grown`.
