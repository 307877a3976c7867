# N277: `seekdir` skips files after earlier names were removed

- **Found by:** an independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** In a directory of 1,500 files, a program unlinked the first 100, saved its position, read to the end and returned. It then got 1,300 of the 1,400 names.
- **Cause:** A position is an index. A seek before the current page listed the changed directory again, and skipped that many entries.
- **Fix:** An open directory keeps the name, inode and type of each listed entry until `rewinddir` or `closedir`. Keeping only each page's first name was rejected without a trial: unlinks inside a page would still shift its indexes.
- **Second fix:** An independent check showed that `seekdir` to the start invalidated the other positions. It makes the same system call as `rewinddir`, which must list the directory again. A listing number in the position's high bits, with `EINVAL` for an older listing, was rejected: it fails programs that work today on an unchanged directory, and overflows a 32-bit position. Now a position is the number of the preceding name, and a name keeps its number across listings. Only one page of entries stays in memory. For a program that polls, the numbers are discarded after 65,536 surplus names, and an old position then gives `EINVAL`.
- **Cost:** About 70 bytes for each listed name, plus names of over 15 bytes, while the directory is open.
- **Test:** `test_saved_directory_positions_survive_unlinks`.
