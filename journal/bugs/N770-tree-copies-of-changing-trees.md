# N770 to N774: tree copies beside renames, other copies and power losses

**Found by.** An independent test of the fixes of N440 to N504. N772 was a regression from the fix of N447.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N770 | A hard link's copy got the bytes of the file that had replaced its other name. The exit status was 0. | Links were matched by the listing's inode, and the first name was opened later. | Each name is opened before it is matched. The key includes the modification time, since inode numbers are reused. | `test_hard_link_keeps_its_bytes_if_its_other_name_is_replaced` |
| N771 | A copy had one file's bytes, and the ACL and attributes of its successor. | Attributes were read by name. | They are read through the open file. If an ACL may be missing, the copy gets no group permissions, since those bits were its mask. | `test_copy_of_a_replaced_file_has_its_attributes` |
| N772 | Nodes that copied into one directory removed each other's temporary files. | Equal nodes have equal inode numbers. | The tag also covers the host's name and the device. A copy from another host leaves the temporary files of deleted sources. | `test_copies_from_two_hosts_share_a_directory` |
| N773 | A subtree was omitted if another command had just created its directory. | `EEXIST` was final. | The directory is used. | `test_directory_that_appears_during_the_copy_is_used` |
| N774 | A file that `get -r` had skipped was empty after a power loss. | Another program had written it without a sync. | A skipped file is synced. | `test_download_syncs_a_file_that_it_skips` |
