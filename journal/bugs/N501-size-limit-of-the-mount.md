# N501: a mount with a finite `ulimit -f` died at the first `pwrite`

**Found by.** An independent test of what the code assumes about the kernel and libraries.

**Cause.** The `ftruncate` of a shared region raised `SIGXFSZ`.

**Fix.** The mount ignores that signal and `SIGXCPU`. The program then prints that it has no shared memory, and writes through the kernel.

**Tests.** `test_mount_survives_its_file_size_limit`.
