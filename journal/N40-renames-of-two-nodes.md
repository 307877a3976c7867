# N40: renames went wrong after another node had moved the entry

Found by an independent test of the managers.

**Symptom.** Two mounts both succeeded in one rename. A directory that another node had moved gave `ESTALE`, and a stale `..`.

**Cause.** If source and target have one node id, `vfs_rename` returns 0 without a request. And the kernel cannot move a known directory to its new parent while it holds the rename mutex.

**Fix.** `NodeAliases` gives such a lookup a second node id. For an unidentified caller, requests on that id give `ESTALE`, and the kernel looks the path up again. A first version did not record which id the source had got, so an aliased source could equal its target again.

**Open.** The kernel follows `..` through its own directory entry, without a request, and the mount is not told of remote moves. It is current after any lookup of the new path. The test is an expected failure.

**Cost.** A read of `/proc` for such a lookup. An unidentified rename of a moved directory still gives `ESTALE` until a `stat`.

**Tests.** `test_mount_renames.py`.
