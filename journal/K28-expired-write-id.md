# K28: the resend of a write whose id has expired gets ESTALE (open)

**Found by.** A randomized simulator run.

**Symptom.** The only writer of a new file loses a reply, and gets `ESTALE` for a write that is stored.

**Cause.** The applied table keeps a write id for an hour, for 15 s on a nearly full disk, and for less under the memory budget. After that
the primary cannot tell whether an unanswered attempt was applied, and applying it twice could replace a younger write.

**Not fixed.** The table must stay bounded; see [compaction-under-load.md](compaction-under-load.md). Comparing the payload with the stored
bytes instead would tell a client without the right to read what the file contains.

**Test.** `ExpiredEntryTest.KnownFailureResendOfASoleWriterFails`, with a lifetime of 1 s.
