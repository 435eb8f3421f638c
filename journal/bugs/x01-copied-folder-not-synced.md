# X1: a power cut soon after a move lost sales

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** The manual's move copies each data folder to a new host. With a power cut before the kernel had written the copies out, every `identity.json` was empty and no node started.
With that file put back, 72 to 85 of 100 sales that the new hosts had acknowledged were unreadable, on a real ext4.

**Cause.** A start synced only what a killed node could have left unsynced: the folder, and the last process's segments. It took every other file for safe.

**Fix.** `Folder::open` syncs every file under the data folder, and every folder above it, before it reads one. A node also syncs its config and certificates, where it can. `crates/durable` has the functions.

One `syncfs` would do too, but it waits for all that other programs have written to the same disk. It is used only for a parent that may not be read.

**Cost.** A sync for each file and parent at a start. With TLS and a folder six deep, a blank node does 42 before its first port opens, where 0.6.0 did 3.

**Test.** `a_node_syncs_a_copied_folder_and_the_way_to_it`.

**A first version** synced the log and the checkpoints before the ports opened, so a node on a slow disk did not say that it was loading.
`a_loading_node_refuses_every_stream_until_it_has_loaded` noticed. That sync is now part of the load.
