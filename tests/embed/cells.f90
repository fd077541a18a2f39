! A square and two triangles, with a level on vertices that is one row of a larger array.
module cells
  use livesteer
  implicit none
  double precision, target :: depth(3) = [1, 2, 3], state(2, 6) = 0
contains
  integer function bind_fields()
    call livesteer_bind("bay", "depth", depth)
    call livesteer_bind("bay", "level", state(2, :))
    bind_fields = 0
  end function
end module

program main
  use cells
  implicit none
  interface
    subroutine usleep(us) bind(c)
      use, intrinsic :: iso_c_binding
      integer(c_int), value :: us
    end subroutine
  end interface
  double precision :: xy(2, 6) = reshape([0, 0, 1, 0, 2, 0, 0, 1, 1, 1, 2, 1], [2, 6])
  integer :: corners(4, 3) = reshape([1, 2, 5, 4, 2, 3, 6, 6, 2, 6, 5, 5], [4, 3]), step, stat
  call livesteer_attach()
  call livesteer_unstructured("bay", [0d0, 0d0, 2d0, 1d0], "depth = 'm', level = {association = 'vertex', writable = true}")
  call livesteer_set_topology("bay", xy, corners - 1, stat=stat)
  if (stat /= LIVESTEER_MISUSE .or. index(livesteer_error(), "are 1 to 6") == 0) error stop "vertex 0 was taken"
  call livesteer_set_topology("bay", xy, corners, ghost=[.false., .true., .false.])
  state(2, :) = xy(1, :)
  call livesteer_binder("bay", bind_fields)
  do step = 1, 1000000
    call usleep(5000)
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
    if (state(2, 6) > 8 .and. maxval(abs(state(1, :))) < 1) exit
  end do
  call livesteer_close()
end program
