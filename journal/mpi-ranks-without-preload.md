# Refusing MPI ranks that lack the preload library

## Problem

Without `ldfs run`, or in a container that drops `LD_PRELOAD` and `ROMIO_HINTS`, the MPI library's own MPI-IO runs. ROMIO then reads and rewrites the gaps between
its records, and Open MPI reports success after a failed write (K11). The mount sees only ordinary writes, and nothing warned the user.

## Options

| What counts as a rank | Result |
|---|---|
| Each process that maps an MPI library | Rejected. `ncdump`, `ncks` and Python link the MPI build of HDF5 at many sites. |
| Each process with `SLURM_PROCID` | Rejected. A batch script has it. |
| Each process with a launcher's rank variable | Rejected. `mpiexec cp`, and a shell that redirects a rank's output, are safe. |
| A process that has called `MPI_Init` | Rejected. Only its memory shows that, which a mount without root may not read. Shared memory segments are no proof: a job with one rank on each node can have none. |
| **A launcher's rank variable, and an MPI library** | Chosen. An srun step of one task is exempt, because `srun --pty bash` passes its variables to every serial program. |

| What counts as having the library | Result |
|---|---|
| `LD_PRELOAD` | Rejected. A container can keep the variable without having the file. |
| An attached shared memory region | Rejected. A process attaches after its first open. |
| **Its mapping in `/proc/TID/maps`** | Chosen. A fully static program cannot map it, and passes if it has the variables of `ldfs run`. |

A static MPI library has no mapping. So the mount searches the executable of any other launched process for a string of ROMIO or of Open MPI's MPI-IO, and keeps the last result.

The refusal comes at the open, before the file is created or truncated. The opt-out is an environment variable, since users cannot change a site's mount options.
Opens for reading are not refused.

## What remains

- `environ` and `maps` need the same user or `CAP_SYS_PTRACE`, and a visible pid. Yama does not hide them, so a user's own mount refuses too. Where they are hidden, the open succeeds,
  because the alternative is to refuse every writer. The mount warns at startup about a pid namespace and `hidepid`.
- A file that a process opens before it loads its MPI library is not refused. MPI-IO opens its files itself, and so always later.
- A serial tool that links MPI and that a rank starts inherits the variables, and is refused. It also inherits `LD_PRELOAD`, so `ldfs run` is its remedy too.
- The variables of Slurm, Cray and MVAPICH were not tested with those launchers; MPICH's and Open MPI's were. A stripped program with a static MPICH 4.0.2 was refused in a trial; a static Open MPI was not tried.
- A mount by root without `CAP_SYS_PTRACE` can read `environ` and `maps` on Linux 7.3, but not `exe`. In that trial it refused the shared MPICH, and not the static one.

**Cost.** One read of `environ` for each open for writing, and one of `maps` under a launcher.

**Tests.** `test_rank_without_the_preload_library_cannot_open_for_writing`, `test_only_ranks_with_an_mpi_library_are_refused`, `MpiRankGuardTest`.
