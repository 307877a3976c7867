# N242: a long read timed out behind its own pieces

**Found by.** The second attempt at [N20](N20-bbr-after-loss.md).

**Symptom.** One read of 120 MiB from two hosts over 50 Mbit/s took 21 s, with a timeout of 15 s. If the servers used CUBIC, it got `ETIMEDOUT` in 6 of 12 runs, although data kept arriving.

**Cause.** CUBIC shared the link unevenly, at about 2 and 4 MiB/s. The call's whole window of 32 MiB gathered at the slower host, and pieces used up to 12 s of their timeout in the wait for a grant.

**Fix.** In a read that is longer than its window, that wait does not count, once for each piece. A grant that never arrives still times out. Then 0 of 15 runs failed.

**Failed attempts.** None.

**Cost.** Such a piece can take twice its timeout. It still times out if the granted pieces before it need the whole timeout, as in one of those six runs.

**Test.** `ReadTest.TimeoutOfAPieceOfALongCallExcludesItsWaitForAGrant`.

**Open.** In an independent check of the fix, 16 clients read 64 MiB each over one link of 110 Mbit/s. In two runs, 10 and 12 calls timed out (0.3.0: 13); with calls of 32 MiB, none did. The cause is not established. By reading, a later attempt's wait for a grant still counts. `ReadTest.KnownFailureLongCall*` shows only the wait behind granted pieces.
