# N265: a write got `EINTR` after its own process's `copy_file_range`

Found by an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** On a mount that cannot trace, a copy extended a file that had no sentinel. A write at the former size then failed, without any other writer.

**Cause.** Old kernels do not raise the cached size after a copy, so the mount still took the former size for a possible offset of an append ([K41](K41-eintr-for-io-uring.md)).

**Fix.** The mount raises the cached size itself, while the copy holds the inode's lock.

**Cost.** One notification for each copy that extends such a file.

**Test.** `test_untraceable_overwrite_succeeds_at_once_after_an_own_copy`.
