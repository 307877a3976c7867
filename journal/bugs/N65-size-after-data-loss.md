# N65: After `accept-data-loss`, `get` and `stat` failed for every older file

- **Found by:** an independent test of the operator's tools
- **Symptom:** 3 of 96 groups were given up, and `get` failed for 20 of 20 files of one stripe.
- **Cause:** A file's size is the maximum over all groups, and a group that was given up refuses older files.
- **Why the size stays unknown:** Take a file of 1,000 bytes, and the same file with one more write to a stripe of the
  lost group. That write reaches only the group's members, so the surviving state is the same for both. Any answer but an
  error is wrong for one of them.
- **Fix, in part:** `ldfs get PATH -` writes the bytes up to the size that the other groups know, and then fails with a
  message that the file may have had more. `stat`, reads that reach the end, and `get` to a file still give `EIO`.
- **Failed attempt:** The size of the other groups as the file's size. On real servers, `get` then exited with 0 for all of
  200 files, and returned 12 of them empty.
- **Rejected:** A record of each file's groups in the managers: it puts them into the write path. The size in the managers at each close:
  a writer that has died, or still has the file open, has reported nothing, so its acknowledged bytes would be cut without an error.
  A durable mark from each open for writing to its close would make that size safe, but costs two updates of the namespace
  for each open, and helps neither existing files nor those of dead writers. None of these was built.
- **Cost:** None.
- **Tests:** `test_intact_files_stay_readable`; `test_intact_files_keep_their_size` is expected to fail.
