# K44: EACCES after the eviction of an inode token

**Found by.** The list of documented limits. A unit test reproduced it.

**Symptom.** With a user credential, a metadata call below a directory that the user cannot list gave `EACCES`, until the path was looked up again.

**Cause.** Such a call needs the inode's token. `InodeTokenCache` keeps two generations of 917,504 tokens, and evicted a token even if its inode was still in use.

**Fix.** A mount keeps the tokens of the files and directories that the kernel references. The C API's handles and `ldfs rm` pass their own.

**Cost.** About 20 bytes for each such inode.

**Test.** `NamespaceTest.TokenOfAnInodeInUseIsNotEvicted`. It adds the other tokens directly, without lookups.
