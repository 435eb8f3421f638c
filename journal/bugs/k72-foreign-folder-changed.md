# An embedder's files were changed before a foreign folder was refused

Rank 3. Fixed.

A ledger that was pointed at another node's or cluster's data folder opened its database there, and only then refused to start.

**Found by** independent testers (models).

**Cause.** The application was opened after the check of which application owns the folder, but before the folder's lock and identity.

**Fix.** A folder that exists is locked and checked first. The lock is then released and taken again, since `run` is public and opens the folder itself. A program that
calls `run` directly has opened its application already.

**Test.** `another_nodes_folder_is_refused_before_the_ledger_opens_its_files`, in `examples/ledger/tests/ledger/strangers.rs`. It fails without the fix.
