! Usage: fortran_steps write|read|exist|size PATH
! The Fortran cases of library_steps.py. The last two use INQUIRE.
program fortran_steps
  use, intrinsic :: iso_fortran_env, only: output_unit
  implicit none
  character(len=4096) :: operation, path
  character(len=2000), parameter :: new_values = repeat('n', 2000)
  character(len=2000) :: values
  integer :: file_unit, file_size, io_status
  logical :: file_exists

  call get_command_argument(1, operation)
  call get_command_argument(2, path)
  inquire (file=path, exist=file_exists)
  if (file_exists) stop 99
  open (newunit=file_unit, file=path, access='stream')
  if (operation /= 'write') then
    write (file_unit) new_values
    close (file_unit)
  end if
  if (operation == 'read') open (newunit=file_unit, file=path, access='stream')
  print *
  flush (output_unit)
  read *
  select case (operation)
  case ('write')
    write (file_unit) new_values
    flush (file_unit)
  case ('read')
    read (file_unit, iostat=io_status) values
    if (io_status > 0) stop 1
    if (io_status < 0 .or. values /= new_values) stop 99
  case ('exist')
    inquire (file=path, exist=file_exists)
    if (.not. file_exists) stop 99
  case ('size')
    inquire (file=path, size=file_size)
    if (file_size /= len(new_values)) stop 99
  end select
end program
