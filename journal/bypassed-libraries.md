# Libraries that bypass `ldfs run`

## Problem

The preload library replaces MPI-IO only if the calls go through the dynamic loader. A static MPI, one loaded with `RTLD_DEEPBIND` and PnetCDF 1.15's own driver make POSIX calls themselves.
`ldfs run` protected them with variables, which a job script could override without any sign. With a static MPICH 4.0.2 and `ROMIO_HINTS=/dev/null`, the `coupled` case of `mpiio_checkpoint.c` had 2,936,512 wrong bytes of 6,017,024.
`ldfs run` also did not set Open MPI's variable at all.

## Decision

The rule: refuse what can rewrite a neighbour's bytes, keep programs working that follow the manual, and add no guard for a library that only drops an error which ldfs has returned.

One table in `mpi_io_guard.cpp` has the library, its variable and the remedy. If the caller of an `open` for writing on a mount contains that library, and the variable has lost its safe value, the call gives `EPERM`.
The check is in `open` and not in `ldfs run`, because a script below `ldfs run` can change the variable, and because other file systems must stay unaffected. The mount checks the same variables for a fully static rank.
PnetCDF 1.15.0 was run with both drivers; the tests use a mock of it, since Debian has 1.12.

The library removes ROMIO's hints once a shared MPI calls it. A deeply bound MPI library could then run without hints and without the guard. So a wrapper of `dlopen` notes that flag, and the hints stay. It ends in a tail call, which preserves the caller's `$ORIGIN`.

**Wrong guesses.** The first marker of ROMIO was a function name, which is a writable array and so outside the searched segments; only the test with a real static MPICH showed that. The first check followed the `open`, and so refused a file that `O_TRUNC` had already emptied. A check of the path before the `open` refused a symbolic link that leaves the mount. So such a caller opens without `O_TRUNC`, which is applied afterwards.

## What stays, and why

The first row was later [closed by that refusal](bugs/K11-libraries-without-the-preload-library.md).

| Case | Why there is neither a fix nor an error |
|---|---|
| A program with a static or deeply bound ROMIO sets `romio_cb_write` in its `MPI_Info` | That overrides the hints file, and makes no call that the library sees. The executable has the string in any case. ROMIO's read and write of the gaps look like a program's own update of a record. Only the refusal of every static MPI would close it, which ends programs that the manual allows. |
| Serial netCDF of an unknown version or deeply bound, and Python's buffered files, rewrite their buffer | They do so on every file system, and are correct with one writer, which is their contract without `NC_SHARE`. |
| N247: a static HDF5 1.10 reads a locked source as fill values; any HDF5 does for a source without permission | `EAGAIN` and `EACCES` are the right answers, and a local disk gives them too. A static HDF5 makes the same calls for a source as for `H5Fopen`, whose errors programs handle. |
| N279: `nccreate` with `-Bsymbolic-functions` | The erasing caller is netCDF4-python, which calls `nc_create` and is guarded. A program that calls `nccreate` after a failed `stat` has dropped that error itself. |
| N280: a static gfortran's scratch file after a closed standard descriptor is reused | gfortran drops the error of a write, as on a full local disk. The file is unlinked and private, so it has no other writer's bytes. |
| Deeply bound libraries, and Intel, NVIDIA and Cray Fortran, can hide an error | The error was returned, and the mount logs it and repeats it in `fsync` and `close`. |
