! Two stretched cells with ghosts in x only, and none for the faces, and a 1-D mesh of the same arrays.
module grid
  use livesteer
  implicit none
  double precision, target :: h(4, 1) = reshape([9, 1, 2, 9], [4, 1]), u(3, 1) = reshape([1, 2, 3], [3, 1])
contains
  integer function bind_sea()
    if (livesteer_wanted("sea", "h")) call livesteer_bind("sea", "h", h)
    if (livesteer_wanted("sea", "u")) call livesteer_bind("sea", "u", u)
    bind_sea = merge(-1, 0, livesteer_wanted("sea", "h") .eqv. livesteer_wanted("sea", "u"))
  end function
  integer function bind_river()
    call livesteer_bind("river", "h", h(:, 1))
    call livesteer_bind("river", "u", u(:, 1))
    bind_river = 0
  end function
end module

program main
  use grid
  implicit none
  interface
    subroutine usleep(us) bind(c)
      use, intrinsic :: iso_c_binding
      integer(c_int), value :: us
    end subroutine
  end interface
  character(*), parameter :: fields = "h = 'm', u = {association = 'face_x', writable = true, ghosts = 0}"
  double precision :: x(3) = [0, 1, 4], y(2) = [0, 2]
  integer :: step, stat
  call livesteer_attach()
  call livesteer_rectilinear("sea", [2, 1], x, fields, stat=stat)
  if (stat /= LIVESTEER_MISUSE) error stop "too few edges were taken"
  call livesteer_rectilinear("sea", [2, 1], [x, y], fields, centres=[0.5d0, 2d0, 1d0], options="ghosts = [1, 0]")
  call livesteer_mesh("river", [0d0, 4d0], [2], fields, ghosts=1)
  call livesteer_set_layout("sea", [0], reshape([0, 0], [2, 1]), reshape([2, 1], [2, 1]))
  call livesteer_set_layout("river", [0], reshape([0], [1, 1]), reshape([2], [1, 1]))
  call livesteer_binder("sea", bind_sea)
  call livesteer_binder("river", bind_river)
  do step = 1, 1000000
    call usleep(5000)
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
    if (u(3, 1) > 8) exit
  end do
  call livesteer_close()
end program
