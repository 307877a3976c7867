# K39: the last copy withholds the writes whose commit it has not seen (open)

**Found by.** Reading the code. The simulator reproduces it.

**Symptom.** With fewer live failure domains than `replicas`, reads of a range wait for the failed primary if it was being
written, or had just been acknowledged.

**Cause.** The backup has the record but no commit notice. If the write was acknowledged, the old bytes are stale. If it was
not, the new bytes may be on this disk alone, and would vanish with it after a client has read them. The backup cannot tell
which.

**Not fixed.** Neither answer is safe in the present protocol. The primary would have to wait, before each reply and each
read, until the backups have stored the notice. That is a second round and a second sync for every write, and was not
built. Without a spare, the notice already leaves before the reply, so the window is one network delay.

**Test.** `RemainingServiceTest.KnownFailureLastCopyWithholdsAWriteWhoseCommitNoticeIsLost`.
