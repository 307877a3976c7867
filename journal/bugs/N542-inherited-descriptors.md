# N542: MPICH's `mpiexec ldfs mount` never returned

**Found by.** An independent test of job scripts.

**Cause.** The detached mount kept the launcher's pipes and sockets above descriptor 2.

**Fix.** It closes the inherited descriptors before it mounts. With `--foreground` it keeps them, as any child does.

**Tests.** `test_detached_mount_closes_an_inherited_pipe`.
