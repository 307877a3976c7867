# N822: `link` gives `ENOENT` while two nodes make and remove links

**Found by.** An independent test of the mount: 28 failures in 20 s with six threads on two mounts, and none on one mount.

**Cause.** Inferred, not traced. The kernel lowers its link count at each local `unlink`. If an attribute reply has already left that link out, the count can reach 0, and `vfs_link` then refuses without a request.

**State.** Open; no fix was tried. A reply could add the mount's unfinished removals to the count.

**Test.** `test_link_finds_a_source_that_is_never_removed`, a non-strict expected failure.
