# N267: a relative path fails below a directory that cannot be searched (open)

Found by an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** With a `user` credential, a relative `open` gives `EACCES` once an ancestor of the working directory has lost its search permission. A local file system allows it.

**Cause.** The kernel names that directory by its inode, and the managers check all ancestors of such a base; see [credential-quotas.md](../credential-quotas.md#inode-numbers-as-a-base).

**Why it stays.** The managers do not trust such a client, and know no working directories. Its token for the inode never expires, so if that replaced the check, no `chmod` of an ancestor would ever exclude a user who had once seen the directory. A mount with a `node` credential is not affected.

**Test.** `test_relative_path_needs_no_permission_on_ancestors` is expected to fail.
