#!/usr/bin/python3
"""Usage: python_mpiio.py PATH. The ranks write the integers from 1 on, interleaved."""

import array
import sys

from mpi4py import MPI

VALUE_COUNT = 1000


def main() -> None:
    rank, rank_count = MPI.COMM_WORLD.Get_rank(), MPI.COMM_WORLD.Get_size()
    values = array.array("i", range(rank + 1, VALUE_COUNT * rank_count + 1, rank_count))
    file = MPI.File.Open(MPI.COMM_WORLD, sys.argv[1], MPI.MODE_CREATE | MPI.MODE_WRONLY)
    file.Set_view(4 * rank, MPI.INT, MPI.INT.Create_vector(VALUE_COUNT, 1, rank_count).Commit())
    file.Write_all(values)
    try:
        file.Set_atomicity(True)
    except MPI.Exception:
        file.Close()
    else:
        sys.exit("the calls did not reach ldfs")


if __name__ == "__main__":
    main()
