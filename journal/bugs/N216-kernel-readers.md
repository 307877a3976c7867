# N216: the kernel cannot load a module from the mount (open)

Found by reading the source of Linux 6.12; no module was loaded. The fix of [N44](N44-kernel-limits.md) caused it, by giving readers the sentinel.

**Symptom.** `finit_module` of a traceable caller should give `EFBIG`. `kexec_file_load` reads its files with the same function. A copy on a local file system works.

**Cause.** `kernel_read_file` compares `i_size` with its limit of 2 GiB before its first read.

**Why it stays.** The only request before that is the `OPEN`, which equals that of any reader. Without the sentinel for readers, `cp`, io_uring and libaio would again find a false end of file, which is worse than this error. A rule on the file's name would bring that back for those names, and miss kernel images.

**Test.** `test_cached_size_of_a_reader_allows_loading_a_module` is expected to fail. It shows only the cause, since loading a module would change the running kernel.
