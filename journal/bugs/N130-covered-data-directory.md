# N130: A server listed another directory than the one that it used

- **Found by:** an independent test of the storage, as a lead from reading the code
- **Symptom:** After a rename of a running server's data directory, or a mount over it, its listing had none of its
  files. By the code, it then takes all segments for missing, and copies them every 20 s.
- **Cause:** The listing used the path, and every other operation the directory's descriptor.
- **Fix:** The listing uses the descriptor.
- **Cost:** None.
- **Tests:** `PosixDiskTest.ListsItsOwnDirectoryAfterThePathHasChanged`
