# N40: renames went wrong after another node had moved the entry

Found by an independent test of the managers.

**Symptom.** Two mounts both succeeded in one rename. A directory that another node had moved gave `ESTALE`, and a stale `..`.

**Cause.** If source and target have one node id, `vfs_rename` returns 0 without a request. And the kernel cannot move a known directory to its new parent while it holds the rename mutex.

**Fix.** `NodeAliases` gives such a lookup a second node id. An unidentified caller gets `ESTALE`, and the kernel looks the path up again; see [N99](N99-stale-path-descriptor.md). A first version did not record which id the source had got, so an aliased source could equal its target again.

**Open.** `..` is stale until any lookup of the new path, and the mount can neither fix nor refuse that. In Linux 6.12, `follow_dotdot` (`fs/namei.c`) takes `d_parent` and revalidates nothing. Its only call into the file system is `fuse_permission`, which sends no request for a directory without `default_permissions`. With that option it would send one for each path component, but the request does not show that `..` follows, and the kernel would then check permissions itself. Nor can the next request correct the path: `getcwd`, an `O_PATH` open of `..`, and a path that leaves the mount through its old parents send none. So only a rename that waits for every node that caches the directory would be exact, and one paused node would then block it. Polling each cached directory would only shorten the time. The test is an expected failure.

**Cost.** A read of `/proc` for such a lookup. An unidentified rename of a moved directory still gives `ESTALE` until a `stat`.

**Tests.** `test_mount_renames.py`.
