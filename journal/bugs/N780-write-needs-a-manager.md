# N780 (partly open): with two servers down, writes to open files needed a manager

- **Found by:** an independent check of the third fix of [N227](N227-last-servers-of-a-shutdown.md), of which it is a regression.
- **Symptom:** Two of eight servers stopped, the health returned to `ok`, and then the managers stopped. A write to an open file timed out.
- **Cause:** Idle groups kept their mark for as long as that many servers were down, and only a manager clears it.
- **Fix, in part:** The marks end 5 minutes after the last server has stopped.
- **Open:** Within that time the write still waits. An epoch is provably empty only if its first write needs a third party, so this is the price of N227, which loses data.
- **Cost:** A shutdown with pauses of over 5 minutes loses the protection of N227 for the moves before each pause.
- **Tests:** `StaggeredShutdownTest.WritesNeedNoManagerLongAfterTheLastStop`, and `KnownFailureWriteNeedsAManagerSoonAfterTwoStops`.
