# N972: NCO's appends zero old values after a failed copy

**Found by.** An independent test of the fix of [N970](N970-nco-append-after-failed-stat.md): 8 of 8 runs of `ncrcat --rec_apn`, with the servers paused for 1.2 to 1.8 timeouts. Each exited with 0.

**Cause.** NCO copies its output to a temporary file with `cp`, which reports the error and leaves a short file. NCO goes on, appends to that file, and moves it over the original.

**Failed attempt.** The open of `PATH.pidN.*.tmp` failed if that file was shorter than `PATH`. An independent test showed that a failed copy can have its full size, with holes: 8 of 34 appends still lost values. `ncatted` and `ncrename` use no such name, and failed in 7 of 7 runs.

**Fix.** The preload library wraps `system()`. If NCO's `/bin/cp` fails, the program ends, unless both paths name one file. The original cases then exited with 1, and 16 of 16 appends kept their values.

An independent test of that fix lost nothing in 28 failed copies. But the search for NCO's name raised `SIGBUS` in another program that was stored on the mount, so only shared libraries are searched now.

**Limit.** It needs `ldfs run` and a shared libnco. The incomplete copy remains. The fix also applies to files outside a mount.

**Tests.** `test_nco_append_keeps_the_old_values_after_a_failed_copy` and `test_nco_edits_no_incomplete_copy`.
