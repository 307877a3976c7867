# N447, N455, N450, N543: leftovers and omissions of tree copies

**Found by.** Independent tests of the command line.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N447 | A temporary file stayed after its source was deleted. | A copy recognized its temporary files only by the names of present sources. | The name also identifies the source's directory (see N772). Removing all temporary files would fail a concurrent copy of another source. | `test_copy_removes_only_its_own_temporary_files` |
| N455 | It stayed after `SIGTERM` in an outage. | The jobs were blocked in reads. | A signal cancels the calls of a download. | `test_interrupted_download_cleans_up_in_an_outage` |
| N450 | One failed `stat` omitted a whole directory. | The listing returned that error. | The entry's own job reports it. | `test_entry_without_a_status_fails_alone` |
| N543 | A repeated copy included its own destination. | The destination was recognized by its inode number and the mode of a new directory. | If the inode numbers are equal, the copier creates a temporary file in the destination, and looks for it in the source. | `test_copy_into_itself_ends` |
