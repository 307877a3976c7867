# N832: a recovery lacked the file that an unacknowledged rename had replaced

- **Found by:** a review of the fix of [X1](X1-changes-on-full-file-systems.md).
- **Symptom:** A rename onto an existing file takes effect while the journal has no space, and times out. After the loss of all managers' data and a recovery, the source has its old name, and the target is gone.
- **Cause:** Without space, the leader deletes unlinked files before the servers have their frames, since nothing else makes space. That included the target of a rename.
- **Failed attempt:** Deferring renames once the leader knows that space is lacking, which takes 0.8 s or more. That seemed to leave only the first second. An independent test showed that each new leader, and each frame that is stored, resets that knowledge, so every waiting rename was exposed: 5 of 5 runs with a change of the leader lost the target.
- **Fix:** A rename onto an existing name writes the key `Mreplaced` for its source and its target. The leader leaves a file out of a deletion batch while that key's revision exceeds the stored one, and the scan of unlinked files reports it again every 10 s. The key is in the namespace, so later leaders have it. Other files are deleted as before.
- **Second failed attempt:** Keeping only the target. In a random test, an unlink of the new name timed out and deleted the source. The recovery then had the target without the source, which no order of the two calls gives.
- **Cost:** One key for each such file, until its deletion. While the rename is not stored, neither file frees space, and the unlink of its last name times out. [N874](N874-renamed-file-frees-no-space.md) was a regression of this fix.
- **Rejected:** Deferring renames until a new leader's first write only narrows the window. Stopping all deletions leaves no way to make space. A flag in the record of an unlinked file misses a target whose other name is unlinked later. A check where deletion records move to the servers comes after the batch is in etcd, and would have to cover the file's shadows too.
- **Limit:** Other renames write no key. After one of them that is not stored, an unlink that times out still deletes its own file, which a recovery then lacks under the earlier name too.
- **Tests:** `UnstoredRenameTest.*`. The swarm checks that no such key is left.
