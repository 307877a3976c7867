# N994: a refused rename between two links of one file detaches a bind mount (open)

**Found by.** An independent test of the mount.

**Symptom.** A user without write permission renames one link onto another, on which root has a bind mount. The call gives `EACCES`, and the bind mount is gone, in 14 of 14 runs.

**Cause,** from the code. During such a rename, the target's lookup returns another node id, since the kernel would otherwise skip the call. The kernel then invalidates the entry, and detaches its mounts before any check of permission.

**Status.** No fix was attempted, for lack of time to test one.

**Test.** `test_refused_rename_between_links_keeps_a_bind_mount`, an expected failure.
