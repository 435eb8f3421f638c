# X46: a checkpoint file that could not be opened stopped the node at every start

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** With `EUCLEAN` from `open` and `stat` of one file, as from a bad inode, the node stopped 15 times in 30 s.

**Cause.** Adding the file's name to the error dropped its number, so it was not known as damage. One failed `stat` also failed the whole listing.

**Fix.** Such a file is listed, and acts as one whose reads fail. It is never reused, and stays if it cannot be removed. The same goes for a log segment and the manifest.

A manifest that cannot even be renamed keeps the name that a new one needs. An empty file then says that `manifest` and `manifest-N` have traded their meanings, which has the effect of the rename.

A second such manifest stopped the node [until 0.9.0](k19-080-second-manifest-that-keeps-its-name.md).

**Cost.** Its space is lost until `fsck`.

**Tests.** `a_manifest_that_cannot_be_renamed_stops_no_node`, `a_node_is_refilled_beside_a_manifest_that_keeps_its_name_for_good`, `a_checkpoint_that_cannot_be_opened_stops_no_node`, `a_segment_that_cannot_be_opened_stops_no_node` and `the_only_copy_outlasts_two_manifests_that_cannot_be_opened`.
