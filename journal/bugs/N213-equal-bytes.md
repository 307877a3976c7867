# N213: overtaken writers of equal bytes got ESTALE

**Found by.** An independent test of the fix of [N16](N16-delayed-resend.md). 0.3.0 succeeds.

**Symptom.** Ranks that write the same bytes in long calls mostly failed on a saturated link.

**Cause.** A delayed piece was refused for any younger record in its range, although replacing bytes with equal ones loses nothing.

**Fix.** Before it reports `ESTALE`, the client sends the piece once more, with `accepts_equal_bytes`. The primary appends it if each byte above
its fence is data that equals the payload's.

An independent test found that one differing byte failed all overtaken ranges of a list in its stripe. The primary's refusal now names the ranges that differ
or have been truncated, and the client sends the others again.

**Rejected designs.**

- Success without a record: the delayed piece of a failed call would meet no conflict in the other bytes, and replace them (P5).
- A read by the client: most writers open with `O_WRONLY`, and the writers' conditional rewrites would invalidate each other.
- The piece's own write id, whose ticket may retain the payload: to the session's other calls, the record would pass for that of an earlier call, and hide the younger one.
- A comparison for every writer: one without read permission could read a file by guessing its bytes. The capability now says whether the opener has that permission.

**Failed attempt.** The refused ranges of a list first used the fence that the piece had raised for its other ranges. `RangesOfAListAreCompared` showed them replacing a younger write.

**Cost.** An overtaken piece sends its payload once more, and the primary reads its range. A piece of a list is sent up to four times more.

**What remains.** Older bytes above the piece's fence must be equal too, as an independent test showed. A fence is one version, and the records of older and younger
calls can lie in any order above it. Skipping the older ones needs a lower bound on the call's start at the primary, which was not built.

The overtaken ranges of a stripe fail together if each of four comparisons finds a new difference. So they do if there are over 16,384, or if their
bounds do not fit in the frame beside the payload, which takes over 3.6 MiB. Without these limits a contended piece could be sent once for each of its ranges.

**Test.** `EqualBytesTest`, `AccessControlTest.ComparisonWithStoredBytesNeedsReadPermission` and `test_long_writes.py`. `EqualBytesTest.KnownFailure*` shows the first limit.
