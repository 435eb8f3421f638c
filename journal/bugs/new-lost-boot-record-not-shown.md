# Only the log said that a boot record could not be kept

Rank 3. Fixed. A model found it by reading [the design](../boot-record.md).

**How it showed.** Another user had the folder, or it was full. Each restart then counted as a reboot, and `status` showed nothing.

**Cause.** The node goes on, so that no local user can stop it, but it kept no note of the failure.

**Fix.** `status` names the node, and `braidstream_lacks_boot_record` is 1, until it restarts. The cluster stays healthy. It costs nothing.

**Test.** `status_names_a_node_that_cannot_keep_its_boot_record`, in `tests/sick_nodes/boot_record.rs`.
