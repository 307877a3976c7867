# N874: a file that was renamed onto another frees no space on full file systems

**Found by.** An independent review of the fix of [N832](N832-unstored-rename-deletes-its-target.md), by reading. It was not reproduced.

**Cause.** The key `Mreplaced` stays on the live source of a replacing rename, even after the servers have stored that rename. If the stored offset of the journal becomes unknown, after a takeover whose replay is not intact or with 64 journal files,
`read_stored_revision()` returns 0. Every file with that key is then kept until a snapshot is stored, and the snapshot needs the space that those files hold. Checkpoints that are published by a rename all have the key.

**Status.** Open, with no test. The fix of N832 stays, because a lost file is worse than a blocked removal. The leader could remove each key once its revision is stored, or store a lower bound on that revision.

**Tests to tighten.** The same review found that one `UnstoredRenameTest` accepts `ETIMEDOUT` where one error code is right, and that another does not assert that its rename took effect.
