! Usage: fortran_nonblocking PATH
! Completes nonblocking writes and reads with every wait and test call, through the module mpi or
! mpi_f08. In the end the file has the integers from 1 on.
program fortran_nonblocking
#ifdef USE_MPI_F08
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Request) :: requests(10)
  type(MPI_Status) :: status
#else
  use mpi
  implicit none
  integer :: file, requests(10), status(MPI_STATUS_SIZE)
#endif
  integer, parameter :: request_count = 10, length = 100, call_count = 9
  character(len=4096) :: path
  integer, asynchronous :: values(length, request_count), read_values(length, request_count)
  integer :: rank, error_code, call_index, i, j

  call get_command_argument(1, path)
  call MPI_Init(error_code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  call MPI_File_open(MPI_COMM_WORLD, trim(path), ior(MPI_MODE_CREATE, MPI_MODE_RDWR), &
                     MPI_INFO_NULL, file, error_code)
  call MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL, error_code)
  do call_index = 1, call_count
    values = reshape([(rank*size(values) + i + call_count - call_index, i=1, size(values))], &
                     shape(values))
    do j = 1, request_count
      call MPI_File_iwrite_at(file, get_offset(j), values(1, j), length, MPI_INTEGER, &
                              requests(j), error_code)
    end do
    call complete_requests()
    do j = 1, request_count
      call MPI_File_iread_at(file, get_offset(j), read_values(1, j), length, MPI_INTEGER, &
                             requests(j), error_code)
    end do
    call complete_requests()
    if (any(read_values /= values)) error stop 'a read returned other values'
  end do
  call MPI_File_close(file, error_code)
  call MPI_Finalize(error_code)

contains

  integer(MPI_OFFSET_KIND) function get_offset(column)
    integer, intent(in) :: column
    get_offset = 4*length*(rank*request_count + column - 1)
  end function

  subroutine complete_requests()
    integer :: index, count, indexes(request_count)
    logical :: flag
    do index = 1, request_count
      do while (requests(index) /= MPI_REQUEST_NULL)
        select case (call_index)
        case (1)
          call MPI_Wait(requests(index), MPI_STATUS_IGNORE, error_code)
        case (2)
          call MPI_Test(requests(index), flag, MPI_STATUS_IGNORE, error_code)
        case (3)
          call MPI_Request_get_status(requests(index), flag, status, error_code)
          if (flag) call MPI_Request_free(requests(index), error_code)
        case (4)
          call MPI_Waitall(request_count, requests, MPI_STATUSES_IGNORE, error_code)
        case (5)
          call MPI_Testall(request_count, requests, flag, MPI_STATUSES_IGNORE, error_code)
        case (6)
          call MPI_Waitany(request_count, requests, count, MPI_STATUS_IGNORE, error_code)
        case (7)
          call MPI_Testany(request_count, requests, count, flag, MPI_STATUS_IGNORE, error_code)
        case (8)
          call MPI_Waitsome(request_count, requests, count, indexes, MPI_STATUSES_IGNORE, error_code)
        case (9)
          call MPI_Testsome(request_count, requests, count, indexes, MPI_STATUSES_IGNORE, error_code)
        end select
        if (error_code /= MPI_SUCCESS) error stop 'a wait or test call failed'
      end do
    end do
  end subroutine
end program
