# X79: a long expiring field passed the dry run, and failed the import

Rank 3. Fixed.

**Found by** a tester, a model, with a field whose name had over 64 KiB.

**Cause.** A node refuses a deadline for such a field, and `import` did not know that limit. As in [X70](x70-overwrite-deletes-a-key.md), the refusal could come after the key had been replaced.

**Fix.** The one function that judges elements, in every pass, asks the source whether fields with such names expire. Other hashes cost no more requests.

**Test.** `a_valkey_field_whose_name_is_too_long_to_expire_is_found_before_anything_is_written` in `tests/import/refusals.rs`.
