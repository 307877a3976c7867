# N670: `st_blocks` of a sparse encoded file included its holes while a group was missing

**Found by.** The simulator's usage check, in `ldfs_simulate --parity --seed 5044`: 100 bytes of usage, and 4,146 allocated.

**Cause.** A client that takes a clean file's size from a manager reported that size as the allocated bytes.

**Fix.** The manager also returns the file's bytes without holes. Since [N701](N701-usage-of-an-encoded-file.md), the account has them exactly when the file becomes clean, so the namespace format stays as it is.

**Cost.** One more key is read for that lookup, and its reply has one more field.

**Test.** `EncodingFaultTest.AllocatedBytesOmitHolesWithoutTheGroup`. The seed no longer reaches this state, because other changes have shifted it.
