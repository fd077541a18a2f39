! Two point sets, of which one has a ghost.
program solver
  use livesteer
  implicit none
  real(8), target :: positions(2, 2) = 1, charge(2) = 1, level(2) = 1
  integer :: step

  call livesteer_attach()
  call livesteer_points("dust", [0d0, 0d0, 8d0, 8d0], "charge = 'C'")
  call livesteer_set_rows("dust", [1_8, 2_8], positions, ghost=[.false., .true.])
  call livesteer_binder("dust", bind_fields)
  call livesteer_points("gauges", [0d0, 0d0, 8d0, 8d0], "level = 'm'")
  call livesteer_set_rows("gauges", [1_8, 2_8], positions)
  call livesteer_binder("gauges", bind_fields)
  call livesteer_command("gauges", "tally", "region = {type = 'region'}", tally)
  call livesteer_command("gauges", "audit", "region = {type = 'region'}", tally, options="cost_s = 0.002")
  do step = 1, 1000000
    call execute_command_line("sleep 0.01")
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
contains
  integer function bind_fields()
    call livesteer_bind("dust", "charge", charge)
    call livesteer_bind("gauges", "level", level)
    bind_fields = 0
  end function

  integer function tally()
    logical :: inside(2)
    call livesteer_contains(LIVESTEER_ARGUMENTS, "region", positions, inside)
    tally = count(inside)
  end function
end program
