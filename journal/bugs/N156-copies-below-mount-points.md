# N156 (mostly fixed): servers stored copies below the mount points of absent disks

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** Two servers ran on unmounted disks until health was `ok`. Both were killed and remounted, and 10 groups were lost.
- **Cause:** The directories below the mount points had become complete members, like replaced disks, and the other copies had been dropped. Hiding both is the simultaneous loss of `replicas` disks. No byte is destroyed: it is in those directories.
- **First fix:** Status names the servers whose previous disks have the data, and says that such a disk may be a directory below a mount point.
- **Second fix:** A server registers the configured path of its data directory, and that directory's depth in its file system, from `/proc/self/mountinfo`. The managers refuse a directory
  that has never seen a map, has the recorded path and is deeper, unless the server is removed. A replaced or emptied disk has the same depth, so that procedure needs no new step.
  `manager recover` takes the locations from the servers that answer.
- **Rejected:**
  - Refusing every empty directory, which needs a new command for each replacement.
  - Comparing mount points or device numbers. In a container the data directory is a mount point with or without the disk, and systemd adds bind mounts of its own.
  - Refusing every other disk that is deeper. A server could not return to an original directory on the root file system after another mount had covered it.
  - A marker on the host outside the data directory. The service may write nowhere else if its data is on the only writable mount.
  - Serving from the remounted disks. Only the hidden directories know whether a client has written meanwhile.
- **What remains:** The check misses a hidden directory that has registered before or has answered a recovery, one that is no deeper, and the first start after the upgrade from 0.5.0, which records the depth.
- **Cost:** A field in `RegisterServerRequest` and `OfferRecoveryDataRequest`, and an etcd key for each server. A server without its disk stays down. It formats the hidden directory before it is refused, and those files stay.
- **Tests:** `test_mount_points` with real mounts, and `test_status_has_the_remedy_for_copies_below_mount_points`. `test_remount_of_two_domains_loses_no_group` swaps two directories of equal depth, and stays an expected failure.
