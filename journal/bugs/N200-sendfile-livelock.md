# N200: an untraceable `sendfile` never finished under a fast timer

Found by a review of a test that had been excluded from the sanitizer runs. Release 0.3.0 has it too.

**Symptom.** After a file had been mapped and unmapped, `sendfile` gave `EINTR` at each repetition while a timer fired every 100 µs.

**Cause.** Each call must read its pages again, and the kernel checks for signals between that read and the copy. The mount served those reads, because it remembered that the description had been mapped.

**Fix.** It no longer remembers that, and reads the memory map for each such request. The call gets `EINVAL`. That also keeps it from returning the zeros of [N101](N101-padding-of-last-page.md).

**Open.** While the caller still maps the file, or if its memory map is hidden, the request equals a page fault. Keeping the pages for the repetition would return outdated bytes to a later call.

**Cost.** Each untraceable page read reads `/proc`, which takes longer with many mappings.

**Test.** `test_sendfile_ends_during_timer_signals`, whose case `still_mapped` is expected to fail.
