# N268: a long write conflicted with the copy of an old overhang

**Found by.** An independent reading of the write path. 96 trials on real servers did not show it; the simulator did, with one server's grants withheld.

**Symptom.** The only client overwrote the log of a dead appender in one long call, and got `ESTALE`.

**Cause.** A piece past the overhang made the client copy it ([N23](N23-partial-append.md)). The copy counted as a new call, so it overtook the delayed piece of its own stripe.

**Fix.** The reply with the overhang has the time since its record was ordered, and the copy reports that as its elapsed time.

**Rejected design.** Exempting the call's own copies. The append may be younger than the write, and have succeeded through that copy.

**Cost.** One field in a reply.

**Test.** `AppendRaceTest.LongWriteDoesNotConflictWithItsCopyOfAnOverhang`, and `PausedWriteReplacesNoOverhangOfAYoungerAppend` for the opposite order.
