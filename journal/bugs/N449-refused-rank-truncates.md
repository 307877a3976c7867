# N449: a refused rank emptied the previous checkpoint

**Found by.** An independent test of the clients' interfaces.

**Symptom.** A Fortran rank without `ldfs run` got `EPERM` for `STATUS='replace'`, and the file was empty afterwards.

**Cause.** gfortran repeats a refused open with `O_RDONLY`, and keeps `O_CREAT | O_TRUNC`. The guard looked only at the access mode, and the kernel sends the truncate as a separate request.

**Fix.** The mount checks each open that can change a file, each truncate by path and each unlink; flang deletes a file whose open has failed. The preload library's guard had the same mistake, and also left a new empty file. Both now use `can_open_change_file`.

The mount also admitted a caller whose `environ` or `maps` it had failed to read in time. That now gives `EIO`. Only a caller that `/proc` hides is admitted.

**Cost.** One read of `environ` for each unlink and truncate by path. A rank without `ldfs run` cannot delete files.

**Tests.** `test_refused_fortran_rank_keeps_the_previous_checkpoint`, `test_only_ranks_with_an_mpi_library_are_refused`, `test_rank_with_a_static_mpi_io_changes_no_file_on_a_mount`. The timeout has no test.
