# N745: `SIGXFSZ` for a shrinking truncate, and size 0 from `statx`

**Found by.** An independent test of the clients, before the code was released.

**Cause.** A lookup had stopped querying the size unless its call was known to use it. That missed `truncate`, which compares the size with `RLIMIT_FSIZE`, and took an unidentified call for one that does not use it.

**Fix.** Both query the size.

**Cost.** An untraceable caller's lookup of a file costs a size query, as in 0.5.0.

**Tests.** `test_lookup_of_an_untraceable_caller_queries_the_size`, `test_truncate_that_shrinks_a_file_ignores_the_size_limit`.
