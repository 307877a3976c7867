# N31: `dup2` sent a preloaded write to another file

Found by an independent test of the clients.

**Symptom.** A long `pwrite` overwrote the file that replaced its descriptor, and log rotation lost records.

**Cause.** One call was several system calls, each of which resolved the descriptor number again.

**Fix.** A call that needs several system calls holds a `DescriptorLock`, for which the wrappers of `close`, `dup2`, `dup3`, `fclose` and `freopen` wait. A thread does not wait for itself, nor a child for its parent. A short `write` goes through the kernel instead while the cached size is the sentinel and the process has no `RLIMIT_FSIZE`. Every `ioctl` names the inode that the call started on, so a single one falls back to the kernel after a `dup2`.

**First attempt.** It had no duplicate, and sent every short `write` through the kernel. A long call then failed with `EBADF`, and a `dup2` just before an `lseek` moved the other file's offset. Independent checks also found two regressions: `SIGXFSZ` under `RLIMIT_FSIZE`, and extending writes that waited for each other without the sentinel (N97).

**Second attempt.** The call ran on a private duplicate, whose close the mount ignored. The holder of an `fcntl` lock could get none, and it caused [N171](N171-lost-duplicate.md) and [N172](N172-fork-deadlock.md).

**Check of the fix.** An independent check found two regressions. `freopen` could no longer be cancelled. And a handler that interrupts the call itself ([N153](N153-offset-after-jump.md)) cannot wait, so its `dup2` failed the call and left a hole. Only such a handler's wrapper now moves the call to a duplicate. That caused [N246](N246-duplicate-keeps-flock.md).

**Later.** `close_range` and `closefrom` now wait too.

**What remains.** A raw system call does not wait, and the others for at most 60 s, since a handler can stop the holder for good. The call then fails with `EBADF`, or an append does not update the closed description's offset. A raw `dup2` can also fall between a check of the descriptor and the `lseek` that follows it.

**Rejected.** The kernel for long writes too: it splits pieces.

**Cost.** Those five functions can wait for a write, in an outage for up to 60 s, and a write waits for a running `dup2` onto its descriptor. On any descriptor they take one `gettid` and read a table of 2 KiB (not measured). The library repeats a write that the mount refuses as a possible append. The preload protocol has version 4.

**Tests.** `test_preload_descriptors.py`, `test_preload_library_repeats_a_refused_write`. The case `raw_close` of `test_write_survives_the_replacement_of_its_descriptor` is expected to fail.
