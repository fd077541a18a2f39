! It reads every parameter into a small variable at each step, and never gives `stat`.
module values
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  interface
    subroutine usleep(us) bind(c)
      import
      integer(c_int), value :: us
    end subroutine
  end interface
contains
  integer function careless()
    real(c_double) :: depth
    call livesteer_get(LIVESTEER_ARGUMENTS, "depth", depth)
    careless = nint(depth)
  end function
end module

program main
  use values
  implicit none
  character(16) :: label, plain, mode
  integer :: step, count
  integer(c_int64_t) :: seed
  real(c_float) :: rate
  real(c_double), allocatable :: weights(:)
  call livesteer_attach()
  call livesteer_parameters("job", "label = {default = 'base', max_bytes = 16}, plain = 'base', " // &
                            "mode = {default = 'a', choices = ['a', 'longer']}, " // &
                            "count = {type = 'int', default = 1, low = 0}, " // &
                            "seed = {type = 'int64', default = 1}, rate = {type = 'float32', default = 1}, " // &
                            "source = {type = 'point', default = [1, 2]}, " // &
                            "zone = {type = 'region', default = [0, 0, 1, 1]}, " // &
                            "probe = {type = 'point', default = [1, 2], max_items = 3}, " // &
                            "weights = {type = 'array', default = [1, 2, 3]}")
  call livesteer_command("job", "careless", "depth = {type = 'float', nullable = true}", careless)
  do step = 1, 1000000
    call livesteer_get("job", "label", label)
    call livesteer_get("job", "plain", plain)
    call livesteer_get("job", "mode", mode)
    call livesteer_get("job", "count", count)
    call livesteer_get("job", "seed", seed)
    call livesteer_get("job", "rate", rate)
    call livesteer_get("job", "weights", weights)
    call usleep(5000)
    call livesteer_apply(step, real(step, c_double))
    call livesteer_publish(step, real(step, c_double))
  end do
end program
