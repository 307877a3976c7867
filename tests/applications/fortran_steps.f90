! Usage: fortran_steps OPERATION stream|direct|sequential|formatted PATH
! The Fortran cases of library_steps.py. "exist" and "size" use INQUIRE. "own_call" and "own_open"
! expect that a call of libc fails.
program fortran_steps
  use, intrinsic :: iso_fortran_env, only: output_unit
  use, intrinsic :: iso_c_binding, only: c_char, c_int, c_null_char
  implicit none
  interface
    integer(c_int) function check_access(name, mode) bind(c, name='access')
      import :: c_char, c_int
      character(kind=c_char) :: name(*)
      integer(c_int), value :: mode
    end function
    integer(c_int) function open_path(name, flags) bind(c, name='open')
      import :: c_char, c_int
      character(kind=c_char) :: name(*)
      integer(c_int), value :: flags
    end function
  end interface
  character(len=4096) :: operation, layout, path
  character(len=2000), parameter :: new_values = repeat('n', 2000)
  character(len=2000) :: values
  integer :: file_unit, file_size, io_status
  logical :: file_exists

  call get_command_argument(1, operation)
  call get_command_argument(2, layout)
  call get_command_argument(3, path)
  inquire (file=path, exist=file_exists)
  if (file_exists) stop 99
  call open_unit()
  if (operation /= 'write') then
    call write_values()
    close (file_unit)
  end if
  if (operation == 'read' .or. operation == 'delete') call open_unit()
  print *
  flush (output_unit)
  read *
  select case (operation)
  case ('write')
    call write_values()
    flush (file_unit)
  case ('read')
    if (layout == 'direct') then
      read (file_unit, rec=1, iostat=io_status) values
    else if (layout == 'formatted') then
      read (file_unit, '(a)', iostat=io_status) values
    else
      read (file_unit, iostat=io_status) values
    end if
    if (io_status > 0) stop 1
    if (io_status < 0 .or. values /= new_values) stop 99
  case ('exist')
    inquire (file=path, exist=file_exists)
    if (.not. file_exists) stop 99
  case ('size')
    inquire (file=path, size=file_size)
    if (file_size /= len(new_values)) stop 99
  case ('open')
    open (newunit=file_unit, file=path, status='old', action='read', iostat=io_status)
    if (io_status /= 0) stop 99
  case ('append')
    open (newunit=file_unit, file=path, status='old', action='readwrite', position='append', &
          iostat=io_status)
    if (io_status /= 0) stop 99
  case ('create')
    open (newunit=file_unit, file=trim(path)//'.new', iostat=io_status)
    if (io_status /= 0) stop 99
  case ('replace')
    open (newunit=file_unit, file=path, status='replace', action='write', iostat=io_status)
    if (io_status /= 0) stop 99
  case ('delete')
    close (file_unit, status='delete', iostat=io_status)
    if (io_status /= 0) stop 1
  case ('own_open')
    if (open_path(trim(path)//c_null_char, 0) >= 0) stop 99
  case ('own_call')
    if (check_access(trim(path)//c_null_char, 0) == 0) stop 99
  end select
contains
  subroutine open_unit()
    if (layout == 'direct') then
      open (newunit=file_unit, file=path, access='direct', recl=len(values))
    else if (layout == 'formatted') then
      open (newunit=file_unit, file=path)
    else
      open (newunit=file_unit, file=path, access=layout, form='unformatted')
    end if
  end subroutine

  subroutine write_values()
    if (layout == 'direct') then
      write (file_unit, rec=1) new_values
    else if (layout == 'formatted') then
      write (file_unit, '(a)') new_values
    else
      write (file_unit) new_values
    end if
  end subroutine
end program
