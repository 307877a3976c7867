# K44: EACCES after the eviction of an inode token (open)

**Found by.** The list of documented limits. A unit test reproduces it.

**Symptom.** With a user credential, a metadata call below a directory that the user cannot list gives `EACCES`, until the path is looked up again.

**Cause.** Such a call needs the inode's token. `InodeTokenCache` keeps two generations of 917,504 tokens, and evicts a token even if its inode is still in use.

**Not fixed.** No fix was attempted. A token would have to live as long as the references to its inode.

**Test.** `NamespaceTest.KnownFailureEvictedTokenDeniesAccessBelowAnUnlistableDirectory`. It adds the other tokens directly, without lookups.
