! boxes.c, in Fortran. It takes its clocks from that file.
module solver
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  integer, parameter :: dp = c_double, side = 16, across = 64
  type :: box
    real(dp), pointer :: now(:, :), next(:, :)
  end type
  type(box), allocatable :: boxes(:)
  integer :: regrids = 0, shown = -1
  interface
    real(dp) function seconds(of_thread) bind(c)
      import
      integer(c_int), value :: of_thread
    end function
    subroutine work_until(until) bind(c)
      import
      real(dp), value :: until
    end subroutine
  end interface
contains
  integer function lay_out()
    integer :: lo(2, size(boxes)), b, place
    lay_out = 0
    if (shown == regrids) return
    do b = 1, size(boxes)
      place = mod(b - 1 + regrids, size(boxes))
      lo(:, b) = [mod(place, across), place/across]*side
    end do
    shown = regrids
    call livesteer_set_layout("mesh", 0*lo(1, :), lo, lo + side)
  end function

  integer function bind_boxes()
    integer :: b
    do b = 1, size(boxes)
      call livesteer_bind("mesh", "u", boxes(b)%now, b)
    end do
    bind_boxes = 0
  end function

  real(dp) function propose()
    call livesteer_get("job", "cfl", propose)
  end function

  real(dp) function argument(number)
    integer, intent(in) :: number
    character(32) :: word
    call get_command_argument(number, word)
    read (word, *) argument
  end function
end module

program main
  use solver
  implicit none
  real(dp), pointer :: old(:, :)
  real(dp) :: step_s, dt, began, spent = 0
  integer :: step, steps, warm, b
  step_s = argument(2)/1e3
  steps = int(argument(3)/step_s)
  warm = int(3/step_s)
  allocate (boxes(nint(argument(1))))
  do b = 1, size(boxes)
    allocate (boxes(b)%now(side, side), boxes(b)%next(side, side), source=0.0_dp)
  end do
  call livesteer_attach()
  call livesteer_mesh("mesh", real([0, 0, 1, 1], dp), [across, across]*side, "u = {writable = true}")
  call livesteer_parameters("job", "cfl = 0.5")
  call livesteer_on_access(lay_out)
  call livesteer_binder("mesh", bind_boxes)
  do step = 1, warm + steps + 1
    call work_until(seconds(0) + step_s)
    do b = 1, size(boxes)
      old => boxes(b)%now
      boxes(b)%now => boxes(b)%next
      if (mod(step, 4) == 0 .and. mod(b - regrids, 32) == 0) then
        allocate (boxes(b)%next(side, side), source=0.0_dp)
        deallocate (old)
      else
        boxes(b)%next => old
      end if
    end do
    if (mod(step, 4) == 0) regrids = regrids + 1
    began = seconds(1)
    call livesteer_end_step(step, real(step, dp), propose, dt, last=step > warm + steps)
    if (step > warm .and. step <= warm + steps) spent = spent + seconds(1) - began
  end do
  call livesteer_close()
  print "(f0.1)", 1e6*spent/steps
end program
