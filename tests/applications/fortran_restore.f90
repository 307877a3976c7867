! Usage: fortran_restore direct|stream|sequential|formatted PATH OUTPUT_PATH
! Opens PATH, prints a line and waits for one. Then reads up to 8 MiB, and writes what it got to
! OUTPUT_PATH. It stops without an error at the end of the file, and repeats a failed READ once.
program fortran_restore
  use, intrinsic :: iso_fortran_env, only: iostat_end, output_unit
  implicit none
  integer, parameter :: file_bytes = 8388608, line_bytes = 1024
  character(len=file_bytes), save :: bytes
  character(len=4096) :: mode, path, output_path
  integer :: file_unit, io_status, byte_count

  call get_command_argument(1, mode)
  call get_command_argument(2, path)
  call get_command_argument(3, output_path)
  if (mode == 'direct') then
    open (newunit=file_unit, file=path, action='read', access='direct', recl=file_bytes)
  else if (mode == 'formatted') then
    open (newunit=file_unit, file=path, action='read', form='formatted')
  else
    open (newunit=file_unit, file=path, action='read', form='unformatted', access=mode)
  end if
  print '(a)', ''
  flush (output_unit)
  read *

  byte_count = 0
  call read_bytes()
  if (io_status > 0 .and. (mode == 'direct' .or. mode == 'stream')) call read_bytes()
  if (io_status /= 0 .and. io_status /= iostat_end) error stop 2
  open (newunit=file_unit, file=output_path, access='stream')
  write (file_unit) bytes(:byte_count)
  close (file_unit)

contains

  subroutine read_bytes()
    if (mode == 'formatted') then
      io_status = 0
      do while (io_status == 0 .and. byte_count < file_bytes)
        read (file_unit, '(a)', iostat=io_status) bytes(byte_count + 1:byte_count + line_bytes - 1)
        bytes(byte_count + line_bytes:byte_count + line_bytes) = new_line('a')
        if (io_status == 0) byte_count = byte_count + line_bytes
      end do
      return
    end if
    if (mode == 'direct') read (file_unit, rec=1, iostat=io_status) bytes
    if (mode == 'stream') read (file_unit, pos=1, iostat=io_status) bytes
    if (mode == 'sequential') read (file_unit, iostat=io_status) bytes
    if (io_status == 0) byte_count = file_bytes
  end subroutine
end program
