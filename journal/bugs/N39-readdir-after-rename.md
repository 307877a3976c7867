# N39: a listing continued in another directory

Found by independent tests of the clients and of the managers.

**Symptom.** After a rename, `ldfs_readdir` ended early or returned foreign names.

**Cause.** Each page resolved the path again, as in `ldfs ls`.

**Fix.** Both list by inode.

**Cost.** One lookup in `ldfs_opendir`.

**Tests.** `test_readdir_stays_in_the_opened_directory`.
