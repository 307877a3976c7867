# N156: status named no usable remedy for copies below mount points

- **Found by:** an independent check of the managers' fixes.
- **Symptom:** Two servers ran on unmounted disks until health was `ok`. Both were killed and remounted, and 10 groups were lost. The remedy, to start a server on an original disk, was already done.
- **Cause:** The directories below the mount points had become complete members, like replaced disks, and the other copies had been dropped. Hiding both is the simultaneous loss of `replicas` disks. No byte is destroyed: it is in those directories.
- **Fix:** Status names the servers whose previous disks have the data, says that such a disk may be a directory below a mount point, and says to keep it until health is `ok`. That restores every byte. The groups still give `EIO` until then.
- **Rejected or failed:** Serving from the remounted disks would give old bytes, because only the hidden directories know whether a client has written meanwhile. Recording each epoch's first write in etcd would stop writes while the managers are down. Refusing empty directories would break the documented replacement of a disk. None was built.
- **Why it stays:** The remounted disks and the managers' data are the same whether or not a client wrote to the hidden directories, so any answer but an error is wrong in one case. By reading, an ordered shutdown only makes it likelier that two unmounted disks get both copies.
- **Cost:** None.
- **Test:** `test_status_has_the_remedy_for_copies_below_mount_points`. `test_remount_of_two_domains_loses_no_group` is an expected failure.
