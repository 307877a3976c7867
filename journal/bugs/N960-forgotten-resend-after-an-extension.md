# N960: a forgotten resend gets `ESTALE` after an extension (open)

- **Found by:** seed 91001047 of 5,000 new ones, on commit ba620aff.
- **Symptom:** A write loses an attempt, and another client extends the file to a size below that write's range. The write is resent after the group has forgotten the write ids of that time, and gets `ESTALE`. No data is lost. A group remembers them for an hour, or for as little as 15 s when it is short of space; the swarm shortens that.
- **Cause:** An extension stores the new size as a tombstone, which covers the write's range. With the write id forgotten, the primary cannot tell two histories apart: the first attempt was lost, or it was applied and a truncate to that size has cut it. In the second, a success would apply the write twice. So it refuses.
- **Rejected:** Taking a tombstone's start time for its kind. A tombstone that hides nothing has the same time as one whose time is unknown, as after a reboot, so a write could be applied twice. The checker does not excuse the case either, because the guarantees allow the refusal only if the bytes were replaced.
- **To try:** Store with each tombstone the version of the newest truncate that it stands for, and ignore the forgotten ids if that version is not above the fence. That changes the index and the backfill.
- **Test:** `ExpiredEntryTest.KnownFailureResendAfterAnExtensionFails`
