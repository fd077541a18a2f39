! The same as apart.c.
program apart
  use, intrinsic :: iso_c_binding
  use mpi
  use livesteer
  use livesteer_mpi
  implicit none
  interface
    subroutine usleep(us) bind(c)
      import
      integer(c_int), value :: us
    end subroutine
  end interface
  integer :: rank, code, tries, nothing(1)
  integer :: step = 0
  real(c_double) :: gate = 0
  logical :: through, late

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call livesteer_attach_mpi(MPI_COMM_WORLD)
  call livesteer_parameters("knobs", "gate = {default = 0}")
  do while (gate < 0.5)
    step = step + 1
    through = .false.
    late = mod(step, 2) == rank
    call usleep(5000)
    do tries = 1, merge(20, 0, late)
      call MPI_Iprobe(1 - rank, 0, MPI_COMM_WORLD, through, MPI_STATUS_IGNORE, code)
      if (through) exit
      call usleep(1000)
    end do
    call livesteer_apply(step, real(step, c_double))
    call livesteer_publish(step, real(step, c_double))
    if (late) call MPI_Recv(nothing, 0, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, code)
    if (.not. late) call MPI_Ssend(nothing, 0, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, code)
    if (through) call note("apart")
    call livesteer_get("knobs", "gate", gate)
  end do
  call livesteer_close()
  call note(merge("gate1", "gate0", rank == 1))
  call MPI_Finalize(code)

contains

  subroutine note(name)
    character(*), intent(in) :: name
    integer :: unit
    open (newunit=unit, file=name, position="append")
    write (unit, *) step
    close (unit)
  end subroutine
end program
