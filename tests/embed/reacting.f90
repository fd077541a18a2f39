! It declares a reaction as earlier releases allowed.
program main
  use livesteer
  call livesteer_attach()
  call livesteer_react("regrid", regrid, per_step=3)
  print *, "went on"
contains
  integer function regrid()
    regrid = 0
  end function
end program
