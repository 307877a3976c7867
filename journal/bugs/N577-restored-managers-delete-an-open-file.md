# N577: managers that were restored from a copy deleted an open file

- **Found by:** an independent test of access control.
- **Symptom:** All managers restarted from a copy that preceded a reader's lease. An unlink then deleted the file that the reader had open.
- **Cause:** The servers record only the leases that have locks ([N162](N162-locks-of-old-manager-data.md)), so they accept such a copy. The leader saw no lease to wait for.
- **Fix:** The first leader of each run stores a lease that nobody reclaims, and no file is deleted until it expires. Live clients have registered their files again by then. It is in etcd, so a change of the leader keeps the wait. It delays no lock.
- **Rejected:** Recording every lease on the servers. Each client's first open would wait for a sync on all servers, and would fail while `replicas` domains are down.
- **Cost:** Managers cannot tell a restored copy from their own data. So after each restart of all managers, or of the only one, space returns up to 20 s later.
- **Test:** `LeaseTest.BackupThatLacksTheLeaseOfAReaderKeepsItsFile`.
