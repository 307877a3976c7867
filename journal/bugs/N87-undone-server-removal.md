# N87: a recovery undid a server removal

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Removed servers were active again and received data.
- **Cause:** Modes reached the servers only with the periodic update of the copy.
- **Fix:** A change of mode flushes the copy before the reply. It still succeeds after 5 s if no server can store the copy, because a removal may be what repairs that. A recovery also ended the drain of a server with a new disk, which a registration does not.
- **Rejected or failed:** None.
- **Cost:** One flush.
- **Test:** `ManagerHistoryTest.RecoveryNeedsNoRemovedServer` and `RecoveryKeepsTheDrainOfAReplacedDisk`.
