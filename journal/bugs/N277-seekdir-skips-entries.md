# N277: `seekdir` skips files after earlier names were removed

- **Found by:** an independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** In a directory of 1,500 files, a program unlinked the first 100, saved its position, read to the end and returned. It then got 1,300 of the 1,400 names.
- **Cause:** A position is an index. A seek before the current page listed the changed directory again, and skipped that many entries.
- **Fix:** An open directory keeps the name, inode and type of each listed entry until `rewinddir` or `closedir`. Keeping only each page's first name was rejected without a trial: unlinks inside a page would still shift its indexes.
- **Open:** An independent check showed that `seekdir` to the start invalidates the other positions. It makes the same system call as `rewinddir`, which must list the directory again. Positions that outlast a listing would need every name ever listed, without a bound for a program that polls; that was not built.
- **Cost:** 48 bytes for each listed entry, plus names of over 15 bytes, while the directory is open.
- **Test:** `test_saved_directory_positions_survive_unlinks`.
