# N31: `dup2` sent a preloaded write to another file

Found by an independent test of the clients.

**Symptom.** A long `pwrite` overwrote the file that replaced its descriptor, and log rotation lost records.

**Cause.** One call was several system calls, each of which resolved the descriptor number again.

**Fix.** A `write` that does not append and fits one request goes through the kernel. Every `ioctl` names the inode that the call started on. After a mismatch, a call without any effect so far runs through the kernel, and any other fails with `EBADF`.

**Rejected.** A private `dup`: its close releases `fcntl` locks, and `fork` inherits it. The kernel for long writes too: it splits pieces.

**What remains.** A `dup2` between the check of the descriptor and the next `lseek`, after an append or around a long `write`, can still move the other file's offset. Linux has no conditional `lseek`.

**Cost.** Short `write` calls lose the shared memory, and obey `RLIMIT_FSIZE`. The library repeats one that the mount refuses as a possible append. The preload protocol has version 4.

**Tests.** `test_write_stays_in_its_file_during_dup2`, `test_preload_library_repeats_a_refused_write`.

An independent check showed that without the sentinel, as under `RLIMIT_FSIZE`, extending `write` calls now wait for each other, so their timeouts add up during an outage.
