# N972: NCO's appends zero old values after a failed copy (open)

**Found by.** An independent test of the fix of [N970](N970-nco-append-after-failed-stat.md): 8 of 8 runs of `ncrcat --rec_apn`, with the servers paused for 1.2 to 1.8 timeouts. Each exited with 0.

**Cause.** NCO copies its output to a temporary file with `cp`, which reports the error and leaves a short file. NCO goes on, appends to that file, and moves it over the original.

**Not fixed.** Neither option was built, for lack of time to test it.

| Option | Open question |
|---|---|
| Wrap `system()` for NCO, and end the program if a `cp` on a mount fails | The guard would have to parse a shell command. |
| Fail `nc_open` of a temporary file that is shorter than the file that it is named after | An overwrite may reopen a shorter file legitimately. |

**Test.** `test_nco_append_keeps_the_old_values_after_a_failed_copy`, an expected failure.
