# N242: a long read timed out behind its own pieces

**Found by.** The second attempt at [N20](N20-bbr-after-loss.md).

**Symptom.** One read of 120 MiB from two hosts over 50 Mbit/s took 21 s, with a timeout of 15 s. If the servers used CUBIC, it got `ETIMEDOUT` in 6 of 12 runs, although data kept arriving.

**Cause.** CUBIC shared the link unevenly, at about 2 and 4 MiB/s. The call's whole window of 32 MiB gathered at the slower host, and pieces used up to 12 s of their timeout in the wait for a grant.

**Fix.** In a read that is longer than its window, that wait does not count, once for each piece. A grant that never arrives still times out. Then 0 of 15 runs failed.

**Failed attempts.** None.

**Test.** `ReadTest.TimeoutOfAPieceOfALongCallExcludesItsWaitForAGrant`.

## 0.6.0: a piece's timeout restarts at the replies before it

In an independent check of that fix, 16 clients read 64 MiB each over one link of 110 Mbit/s. In two runs, 10 and 12 calls timed out; with calls of 32 MiB, none did.

**Cause.** A piece still had to get its grant within one timeout, and its reply within another, although up to 32 MiB of its own call could be before it.

**Fix.** When a piece's deadline passes in either wait, it moves to one timeout after that server's last reply to the call. That ends once the server has returned a whole window since it got the piece, so a piece that hangs while others pass it still times out.

**Rejected.** A resend after the timeout would wait behind the abandoned replies. A window that follows the measured rate cannot take back the first 32 MiB.

**Cost.** A long read reports a failed piece up to one timeout after the last reply before it.

**Tests.** `ReadTest.LongCallContinuesBehindItsGrantedPieces`, `LongCallContinuesWhileItsPiecesWaitForSingleGrants`, `LongCallTimesOutOneTimeoutAfterItsLastReply` and `PieceThatAWholeWindowHasOvertakenTimesOut`.
