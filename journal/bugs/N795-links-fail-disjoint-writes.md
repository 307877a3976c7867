# N795: a change of the link count gives `EINTR` to untraceable writers (open)

**Found by.** An independent test of the mount's fixes, before their release. The fix of [N744](N744-link-count-of-an-open-file.md) caused it.

**Symptom.** While a process linked and unlinked a file in a loop, some disjoint `pwrite` calls of untraceable callers without `ldfs run` failed with `EINTR`. No byte was lost.

**Cause.** The kernel takes a reply with a new link count, whose size replaces the sentinel. A write at that size may be an append.

**Why it stays.** Undoing that fix would bring back a wrong `ENOENT` for all callers. Passing only higher counts is wrong, because the kernel's unlink lowers its count without a reply.

**Fix to try.** Discard the reply, store the count through the mount's own `SETATTR`, which keeps the sentinel, and let lookups wait for that. It was not built.

**Test.** `test_hard_links_fail_no_disjoint_write`, expected to fail.
