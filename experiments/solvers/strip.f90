! The same solver as strip.c.
module strip
  use livesteer
  implicit none
  double precision, target :: depth(2) = 1, level(6) = 0, u(2, 1) = 0
  integer :: cells
contains
  integer function bind_bay()
    call livesteer_bind("bay", "depth", depth(:cells))
    call livesteer_bind("bay", "level", level)
    bind_bay = 0
  end function
  integer function bind_sea()
    call livesteer_bind("sea", "u", u)
    bind_sea = 0
  end function
end module

program main
  use mpi
  use strip
  use livesteer_mpi
  implicit none
  interface
    subroutine usleep(us) bind(c)
      integer, value :: us
    end subroutine
  end interface
  integer :: r, step, error, corners(4, 2) = reshape([1, 2, 4, 3, 3, 4, 6, 5], [4, 2])
  logical :: ghost(2)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, r, error)
  cells = merge(2, 1, r < 2)
  ghost = [.false., command_argument_count() == 0]
  call livesteer_attach_mpi(MPI_COMM_WORLD)
  call livesteer_unstructured("bay", [0d0, 0d0, 3d0, 1d0], &
                              "depth = {unit = 'm', writable = true}, level = {association = 'vertex', writable = true}")
  call livesteer_set_topology("bay", 1d0*reshape([r, 0, r, 1, r + 1, 0, r + 1, 1, r + 2, 0, r + 2, 1], [2, 6]), &
    corners(:, :cells), ghost=ghost(:cells), vertex_ghost=[r > 0, r > 0, .false., .false., .true., .true.])
  call livesteer_binder("bay", bind_bay)
  call livesteer_rectilinear("sea", [3, 1], 1d0*[0, 1, 3, 7, 0, 1], "u = {association = 'face_x', writable = true}")
  call livesteer_set_layout("sea", [0], reshape([r, 0], [2, 1]), reshape([r + 1, 1], [2, 1]))
  call livesteer_binder("sea", bind_sea)
  do step = 1, 1000000
    call usleep(20000)
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
    if (livesteer_caused("applied")) print "(a, 2i6, 5f8.3)", "own", step, r, depth, level(3), u
    flush (6)
  end do
end program
