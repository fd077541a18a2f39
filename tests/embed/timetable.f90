! Two sets of parameters with reactions, of which one declares its cost.
program solver
  use livesteer
  implicit none
  integer :: step

  call livesteer_attach()
  call livesteer_parameters("gate", "angle = 0.0", options="effects = ['swing']")
  call livesteer_parameters("weir", "angle = 0.0", options="effects = ['lift']")
  call livesteer_react("swing", nothing)
  call livesteer_reaction_cost("swing", 0.001d0)
  call livesteer_react("lift", nothing)
  do step = 1, 1000000
    call execute_command_line("sleep 0.01")
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
contains
  integer function nothing()
    nothing = 0
  end function
end program
