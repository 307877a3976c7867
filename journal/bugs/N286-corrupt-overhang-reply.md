# N286: one corrupt reply failed an append

**Found by.** An independent test with corrupted packets. 0.3.0 behaves the same.

**Symptom.** An append that crossed a stripe got `EIO`.

**Cause.** The client did not verify the overhang that it had read, so each attempt of the copy had the same corrupt bytes.

**Fix.** It verifies the reply and repeats the request, as for a read.

**Test.** `AppendRaceTest.CorruptReplyWithAnOverhangIsRequestedAgain`.
