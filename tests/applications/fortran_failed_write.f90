! Usage: fortran_failed_write unformatted|formatted|unflushed PATH
! Writes record 1, prints a line and waits for one, and then writes records 3 and 5. If the write of
! record 3 fails, libgfortran itself reports nothing and writes its bytes again elsewhere.
! `unflushed` leaves record 3 to a CLOSE with IOSTAT=, whose failure flang does not report.
program fortran_failed_write
  use, intrinsic :: iso_fortran_env, only: output_unit
  implicit none
  character(len=4096) :: form, path
  integer :: file_unit, io_status

  call get_command_argument(1, form)
  call get_command_argument(2, path)
  open (newunit=file_unit, file=path, status='old', access='direct', recl=8, &
        form=merge('formatted  ', 'unformatted', form == 'formatted'))
  call write_record(1)
  print *
  flush (output_unit)
  read *
  if (form == 'unflushed') then
    write (file_unit, rec=3) 'replaced'
    close (file_unit, iostat=io_status)
    if (io_status /= 0) error stop 'timed out'
    stop
  end if
  call write_record(3)
  call write_record(5)
  close (file_unit)

contains

  subroutine write_record(record_number)
    integer, intent(in) :: record_number
    character(len=8), parameter :: text = 'replaced'
    if (form == 'formatted') then
      write (file_unit, '(a)', rec=record_number) text
    else
      write (file_unit, rec=record_number) text
    end if
    flush (file_unit)
  end subroutine
end program
