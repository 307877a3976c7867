# N404, N424: Detours lead to a failed disk, or over the broken link

- **Found by:** independent tests of transactions and of broken links
- **Symptom:** After one disk of a server failed, appends timed out (N404). With six disks in each host, a broken link delayed truncates by up to 5.5 s (N424).
- **Cause:** A detour was remembered for each primary until a request through it got no answer, and a failed disk answers with `kBusy`. It was drawn from all disks, also from those in the two processes at the ends of the link.
- **Fix:** No detour is remembered. Silence is a state of the connection to a process, and ends with its next byte. While it lasts, each request draws its own detour from the other processes.
- **Test:** `MultipleDiskTransactionTest.DetourEndsWithTheSilenceOfItsLink`, `DetourLeadsThroughAThirdProcess`
- **Cost:** Requests over a silent link are sent twice, or three times if the detour is silent too.
