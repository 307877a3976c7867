# N232: a timeout of etcd's start counted as damaged data

- **Found by:** An independent test of the operator's tools, with slow DNS; one of the core predicted it for a pause. 0.3.0 has it too.
- **Effect:** Each manager in turn declared its intact data damaged. The cluster stayed down after the fault had ended.
- **Cause:** A damaged database can hang etcd, so the start timeout returned the error for damage, which only a join clears.
- **Fix:** The timeout is handled like a full disk: the manager retries, and yields only to one whose log has all of its writes.
- **Cost:** If damage does hang etcd, and no other log has that member's last write, even an uncommitted one, the managers retry until
  an administrator runs `ldfs manager recover`. The status says so. A sole manager retries too, instead of exiting.
- **Test:** `EtcdMemberTest.LauncherRepeatsAStartThatTimesOutDuringAPause`.
