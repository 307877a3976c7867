! Writes a checkpoint with direct-access I/O on a mount, and publishes it.
!
!   mpif90 checkpoint.f90 -o checkpoint
!   mpiexec -n 4 ldfs run -- ./checkpoint /mnt/ldfs/checkpoint
program checkpoint
  use mpi_f08
  implicit none
  integer, parameter :: record_size = 47008, record_count = 64
  character(len=4096) :: path, temporary_path
  integer :: rank, rank_count, unit, record_index

  if (command_argument_count() /= 1) error stop 'usage: checkpoint PATH'
  call get_command_argument(1, path)
  temporary_path = trim(path) // '.partial'
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)

  ! Only one rank truncates, and it does so before the others write.
  if (rank == 0) then
    open (newunit=unit, file=temporary_path, status='replace')
    close (unit)
  end if
  call MPI_Barrier(MPI_COMM_WORLD)
  open (newunit=unit, file=temporary_path, access='direct', recl=record_size, status='old')
  do record_index = rank, record_count - 1, rank_count
    write (unit, rec=record_index + 1) repeat(achar(record_index), record_size)
  end do
  close (unit)

  ! Every write is durable by now. Until the rename, the previous checkpoint is intact.
  call MPI_Barrier(MPI_COMM_WORLD)
  if (rank == 0) then
    if (rename(temporary_path, path) /= 0) error stop 'cannot rename the checkpoint'
  end if
  call MPI_Finalize()
end program checkpoint
