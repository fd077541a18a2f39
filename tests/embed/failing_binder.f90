! The binder fails once the parameter `broken` is set.
module failing_binder
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface
  real(c_double), target :: depth(2, 2) = 0
  logical :: broken = .false.
contains
  integer function bind_fields()
    call livesteer_bind("mud", "depth", depth)
    bind_fields = 0
    if (broken) bind_fields = livesteer_fail("the device is busy")
  end function
end module

program main
  use failing_binder
  implicit none
  integer :: step, slept
  call livesteer_attach()
  call livesteer_mesh("mud", [0d0, 0d0, 2d0, 2d0], [2, 2], "depth = {unit = 'm', writable = true}")
  call livesteer_set_layout("mud", [0], reshape([0, 0], [2, 1]), reshape([2, 2], [2, 1]))
  call livesteer_binder("mud", bind_fields)
  call livesteer_parameters("device", "broken = false")
  do step = 1, 100000
    slept = usleep(5000)
    call livesteer_get("device", "broken", broken)
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
end program
