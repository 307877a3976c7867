# N128: an empty path named the root directory

- **Found by:** an independent test of the managers.
- **Symptom:** `ldfs_stat("")` returned the root directory, and `ldfs_chmod("")` changed it.
- **Cause:** An empty path names its base, and the default base was the root.
- **Fix:** A location has no base by default, and then an empty path gives `ENOENT`.
- **Rejected or failed:** None.
- **Cost:** A script that passes an empty path for the root must pass `/`.
- **Test:** `NamespaceTest.EmptyPathNamesNoEntry`.
