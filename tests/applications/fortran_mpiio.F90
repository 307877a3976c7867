! Usage: fortran_mpiio PATH
! The ranks write the integers from 1 on, interleaved, through the module mpi or mpi_f08.
program fortran_mpiio
#ifdef USE_MPI_F08
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Datatype) :: file_type
#else
  use mpi
  implicit none
  integer :: file, file_type
#endif
  integer, parameter :: value_count = 1000
  character(len=4096) :: path
  integer :: values(value_count), rank, rank_count, error_code, i

  call get_command_argument(1, path)
  call MPI_Init(error_code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, error_code)
  values = [(i*rank_count + rank + 1, i=0, value_count - 1)]
  call MPI_Type_vector(value_count, 1, rank_count, MPI_INTEGER, file_type, error_code)
  call MPI_Type_commit(file_type, error_code)
  call MPI_File_open(MPI_COMM_WORLD, trim(path), ior(MPI_MODE_CREATE, MPI_MODE_WRONLY), &
                     MPI_INFO_NULL, file, error_code)
  call MPI_File_set_atomicity(file, .true., error_code)
  if (error_code == MPI_SUCCESS) error stop 'the calls did not reach ldfs'
  call MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL, error_code)
  call MPI_File_set_view(file, 4_MPI_OFFSET_KIND*rank, MPI_INTEGER, file_type, 'native', &
                         MPI_INFO_NULL, error_code)
  call MPI_File_write_all(file, values, value_count, MPI_INTEGER, MPI_STATUS_IGNORE, error_code)
  call MPI_File_close(file, error_code)
  call MPI_Type_free(file_type, error_code)
  call MPI_Finalize(error_code)
end program
