# N139: health was `ok` with one copy of the namespace

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** For up to 15 s after a disk's replacement, one more failed host lost every name, although health was `ok`.
- **Cause:** The leader replaced a lost holder only at the next change or periodic update, and health ignored the holders.
- **Fix:** The leader writes a new copy as soon as fewer than `replicas` holders run and another server can take it. Health is `degraded` until then.
- **Rejected or failed:** A new leader does not know its predecessor's holders. It first reported nothing until its own copy, which was [N159](N159-health-of-a-new-leader.md).
- **Cost:** None.
- **Test:** `ManagerHistoryTest.HealthyClusterHasReplicasOfTheNamespace`.
