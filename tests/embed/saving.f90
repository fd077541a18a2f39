! It writes a checkpoint whenever a client asks for one, and another after closing.
program saving
  use livesteer
  use, intrinsic :: iso_c_binding, only: c_int8_t, c_int
  implicit none
  interface
    integer(c_int) function usleep(us) bind(c)
      import
      integer(c_int), value :: us
    end function
  end interface
  character(4096) :: folder
  integer :: step
  logical :: stops
  call get_command_argument(1, folder)
  call livesteer_attach()
  do step = 1, huge(step) - 1
    inquire (file=trim(folder)//"/stop", exist=stops)
    if (usleep(10000) /= 0 .or. stops) exit
    call livesteer_end_step(step, real(step, kind(0d0)))
    if (livesteer_caused("checkpoint")) call save(trim(folder)//"/asked")
  end do
  call livesteer_close()
  call save(trim(folder)//"/closed")
contains
  subroutine save(path)
    character(*), intent(in) :: path
    integer(c_int8_t), allocatable :: state(:)
    integer :: unit
    call livesteer_checkpoint(state, together=.true.)
    open (newunit=unit, file=path, access="stream", status="replace")
    write (unit) state
    close (unit)
    call livesteer_saved(path)
  end subroutine
end program
