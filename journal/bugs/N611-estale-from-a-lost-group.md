# N611: An overtaken write to a lost group gets `ESTALE` instead of `EIO`

- **Found by:** the simulator, in seed 57, after a change of the transactions' messages had shifted its schedule
- **Symptom:** Two clients write equal bytes, the older write is delayed, and then the group's only disk is wiped. The older write gets `ESTALE`, although no write had other bytes.
- **Cause:** The client took `EIO` from its comparison with the stored bytes for a difference.
- **Fix:** It returns that error, as it does for a timeout.
- **Test:** `LostComparisonTest.OvertakenWriteWhoseGroupIsLostDuringItsComparisonGetsEio`
