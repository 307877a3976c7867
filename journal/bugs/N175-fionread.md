# N175: `std::ifstream::readsome` ended at 3 GiB

Found by an independent test of the clients. The fix of [N44](N44-kernel-limits.md) caused it.

**Symptom.** A loop over an unchanging file of 3,500 MiB ended early, without an error.

**Cause.** libstdc++ asks `FIONREAD`, which the kernel answers with the low 32 bits of its cached size minus the offset. Readers now had the sentinel, whose low bits were 3 GiB.

**Fix.** Without a writer, the sentinel has the low 32 bits of the real size, so the result equals that of a local file. After `open` or `stat` has found another size, the mount changes the sentinel under the inode's lock. `stat` does not wait for that.

**Not chosen.** Without a sentinel for readers, io_uring and libaio would again miss another node's acknowledged extension.

**Open.** Once the node has opened the file for writing, `FIONREAD` is wrong until its last close, as in release 0.3.0. libstdc++ ignores it below 1 GiB. No sentinel can make it exact. In Linux 6.12, `do_vfs_ioctl` returns `i_size - f_pos` without a request, so the mount can neither refuse the call nor learn of another node's write first. A preloaded write also holds no lock under which the sentinel could follow it. A sentinel that followed only some writes would be worse: libstdc++ accepts any result that is not negative, so `readsome` would find a false end of a small shared file, for which it now calls `fstat`. `test_fionread_of_a_writer_is_exact` is expected to fail.

**Cost.** One more call on the mount whenever a reader's `stat` finds a new size.

**Test.** `test_fionread_of_a_reader_is_exact`.
