# A collection that expired during its import stayed behind, hidden

Rank 3, fixed. Found by a tester, a model. Version 0.6.0 has it too, and `restore` writes the same way.

**How it showed.** A list of 50 MB expired between its first part and its last. `import` succeeded, but `DBSIZE` counted a key that nothing could see or delete, and the next import was refused.

**Cause.** A part whose time is up was written as an overdue `SET`, which does not see an unfinished collection. It then ended the intent, by which a later run would have found that.

**Fix.** Such a part first deletes the unfinished collection. It costs nothing.

**Test.** `a_collection_that_expires_between_its_parts_leaves_nothing`.
