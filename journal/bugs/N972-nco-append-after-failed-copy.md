# N972: NCO's appends zero old values after a failed copy

**Found by.** An independent test of the fix of [N970](N970-nco-append-after-failed-stat.md): 8 of 8 runs of `ncrcat --rec_apn`, with the servers paused for 1.2 to 1.8 timeouts. Each exited with 0.

**Cause.** NCO copies its output to a temporary file with `cp`, which reports the error and leaves a short file. NCO goes on, appends to that file, and moves it over the original.

**Fix.** If a process's first use of a name `PATH.pidN.*.tmp`, with its own id, is an open, that fails with `EIO` if the file is shorter than `PATH`. An overwrite creates the name first, so it may reopen a shorter file. The original case then kept the file and exited with 1, in 4 of 4 runs.

**Rejected.** Wrapping `system()`: the guard would have to parse a shell command.

**Limit.** It needs `ldfs run` and a shared netCDF. The short temporary file remains.

**Test.** `test_nco_append_keeps_the_old_values_after_a_failed_copy`.
