"""Commands that start MPI programs on this host."""

from harness.build import LDFS_PROGRAM

LDFS_RUN = [str(LDFS_PROGRAM), "run", "--"]
# The ranks communicate through shared memory and loopback only.
LAUNCHERS = {
    "mpich": "mpiexec.mpich -hosts 127.0.0.1 -iface lo -genv UCX_TLS self,sm",
    "openmpi": "mpiexec.openmpi --oversubscribe --allow-run-as-root --bind-to none"
    " --mca pml ob1 --mca btl self,vader --mca oob_tcp_if_include lo",
}


def make_launcher(mpi: str, rank_count: int = 4) -> list[str]:
    return [*LAUNCHERS[mpi].split(), "-n", str(rank_count)]
