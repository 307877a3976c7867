# N257: a recovery accepted two superseded disks, and restored no name

- **Found by:** an independent check of [N249](N249-recovery-refuses-remounted-disks.md), as a lead.
- **Symptom:** Two servers ran on unmounted disks until health was `ok`, and files changed. One handed its groups over, both disks were remounted, and the managers' data was lost. `manager recover` succeeded with an old copy of the namespace.
- **Cause:** The recovery knew a server's current disk only from the entries of groups. A disk without a group can still have the newest copy.
- **Fix:** The map entry of a server has the id of its last registered disk, so every server's journal records it. Another disk counts as absent.
- **Rejected:** Comparing a disk's map revision with that of its entry. A change of its mode, and an interrupted recovery, raise that too.
- **Cost:** 8 bytes for each server in maps and routes. The refusal of N249 also applies if the hidden directories had only registered.
- **Test:** `ManagerHistoryTest.RecoveryCountsASupersededDiskAsAbsent`. The original case is refused on the real programs (3 of 3), and succeeds without the remount.
