# N962: a write of equal bytes got `ESTALE` if the primary's copy was damaged

- **Found by:** seed 95010377 of the swarm, on commit 5c296522.
- **Symptom:** A sole writer's resend got `ESTALE`. The group had forgotten its write id, so it depended on the comparison of its bytes with its own record, which was damaged on the primary. An overtaken rank with a shared header got the same error.
- **Cause:** The comparison took a damaged extent for different bytes, although the backup had a valid copy.
- **Fix:** It repairs the extent as a read does, and then reads the range from the store again. So it still compares only stored bytes that match their checksum.
- **Second fix:** An independent test of the first one still got `ESTALE` if the backup was paused, or had rebooted since the last copy, because the one repair failed. The primary now answers that it is busy, and the client resends the piece until its timeout.
- **Cost:** While the valid copy is unreachable, the other ranges of the same request wait too. In an independent test, all 20 ranges of a list timed out for one damaged range.
- **Limit:** If no server has a valid copy, or the primary has no space for the repair, the write is refused as before.
- **Tests:** `DamagedHeaderTest.*`. `EqualBytesSucceed` fails without the repair, and `EqualBytesSucceedAfterAFailedRepair` without the second fix.
