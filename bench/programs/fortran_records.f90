! Usage: fortran_records array|section|big_endian PATH
! Writes an unformatted record of up to 192 MB, reads it back and compares it. Prints the seconds.
program fortran_records
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  real(8), allocatable :: expected(:, :), values(:, :)
  character(len=4096) :: layout, path
  character(len=10) :: byte_order
  integer(int64) :: start_time, end_time, clock_rate
  integer :: file_unit

  call get_command_argument(1, layout)
  call get_command_argument(2, path)
  byte_order = merge('big_endian', 'native    ', layout == 'big_endian')
  allocate (expected(3, 8000000))
  call random_number(expected)
  values = expected
  values(1:3:2, :) = 0

  call system_clock(start_time, clock_rate)
  open (newunit=file_unit, file=path, status='new', form='unformatted', convert=byte_order)
  if (layout == 'section') then
    write (file_unit) expected(1:3:2, :)
    rewind (file_unit)
    read (file_unit) values(1:3:2, :)
  else
    write (file_unit) expected
    rewind (file_unit)
    read (file_unit) values
  end if
  close (file_unit, status='delete')
  call system_clock(end_time)

  if (any(abs(values - expected) > 0)) error stop 'the values that were read differ'
  print '(f0.4)', real(end_time - start_time, 8)/clock_rate
end program
