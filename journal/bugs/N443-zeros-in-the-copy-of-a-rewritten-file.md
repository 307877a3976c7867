# N443, N503: `put -r` stored zeros for a file that was being rewritten

**Found by.** Two independent tests of the command line.

**Cause.** After an `O_TRUNC` of the source, `SEEK_DATA` gives `ENXIO`, which the copier took for a hole up to the size at its open. Only files of over 4 MiB were checked for a change afterwards.

**Fix.** The last part of a file is always read, so a file that has shrunk gives a short read, and a file of one part needs no `SEEK_DATA`. Every file's size and time are compared
after its copy, through the open file instead of its name.

**Cost.** A lookup and a size query for each small file of `get -r`. A small log that grows during its copy now fails, as with `tar`.

**Limit.** A change is noticed by size and modification time. In the cluster that time lags by seconds while a writer has the file open, so an overwrite in that interval can be missed. The time then changes, and a repeated copy replaces the file.

**Test.** `test_source_that_changes_gets_no_copy`; its two cases of 47,008 bytes fail without the fix.
