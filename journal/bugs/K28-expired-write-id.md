# K28: the resend of a write whose id has expired gets ESTALE

**Found by.** A randomized simulator run.

**Symptom.** The only writer of a new file loses a reply, and gets `ESTALE` for a write that is stored.

**Cause.** The applied table keeps a write id for an hour, for 15 s on a nearly full disk, and for less under the memory budget. After that
the primary cannot tell whether an unanswered attempt was applied, and applying it twice could replace a younger write.

**Fix.** The table must stay bounded; see [compaction-under-load.md](../compaction-under-load.md). So the resend succeeds if the stored bytes
equal its own ([N213](N213-equal-bytes.md)). A writer without read permission still gets `ESTALE`, because that comparison would tell it what the file contains.
So does an append, whose offset is unknown, and a write that has been replaced since.

**No fix is possible** for the append with a bounded table. Another client may have appended equal bytes, so the file's contents do not tell an applied attempt from a lost one.
Success could then lose the record, and a second application could duplicate it.

**Test.** `ExpiredEntryTest.ResendOfASoleWriterSucceeds`, with a lifetime of 1 s. `KnownFailureResendOfAStoredAppendFails` shows the append.
