# N99: an `O_PATH` descriptor gave `ESTALE` after a rename

Found by an independent test of the clients. The fix of N40 caused it.

**Symptom.** An untraceable thread looked up a name, another process renamed it, and the thread opened the new name with `O_PATH`. Every call through that descriptor gave `ESTALE`, and `getcwd` in such a directory gave `ENOENT`.

**Cause.** The lookup returned a node id whose requests fail, so that the kernel would repeat the path walk. `O_PATH` sends no request, and kept that id.

**Fix.** The lookup itself fails with `ESTALE`. `fuse_dentry_revalidate` hides that error for a cached name and asks again, so `NodeAliases` tracks the kernel's names and then fails the second lookup too.

**Failed attempt.** With only that change, a rename's source could use up the kernel's single repetition because of a lookup in an earlier call, and its target then failed. Any other request of the thread now ends its record of lookups.

**Cost.** The mount keeps a copy of each name that the kernel caches.

**Tests.** `test_path_descriptor_is_usable_just_after_a_remote_rename`. `test_only_one_of_two_equal_renames_succeeds` now also has cached targets.
