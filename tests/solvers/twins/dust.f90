! See tests/system/test_unchanged_results.py. Each step moves the masses to an array of another length.
module model
  use livesteer
  implicit none
  real(8), allocatable, target :: mass(:)
  real(8) :: dt = 1d-3
contains
  pure real(8) function next_dt()
    next_dt = min(0.5d0/mass(1), 1.02d0*dt)
  end function

  integer function set_rows()
    integer(8) :: at
    call livesteer_set_rows("dust", [(at, at=1, size(mass))], spread([0d0, 0d0], 2, size(mass)))
    set_rows = 0
  end function

  integer function bind_mass()
    call livesteer_bind("dust", "mass", mass)
    bind_mass = 0
  end function
end module

program solver
  use model
  implicit none
  character(16) :: mode, word
  integer :: step, steps, trace, at
  logical :: is_held, last

  call get_command_argument(1, mode)
  call get_command_argument(2, word)
  read (word, *) steps
  open (newunit=trace, file="trace")
  mass = [(1 + at/7d0, at=1, 12)]
  if (mode /= "plain") then
    call livesteer_attach()
    call livesteer_points("dust", [-1d0, -1d0, 1d0, 1d0], "mass = 'kg'")
    at = set_rows()
    call livesteer_on_access(set_rows)
    call livesteer_binder("dust", bind_mass)
  end if
  do step = 1, huge(step) - 1
    mass = [mass(:8), (1 + at/7d0, at=1, mod(step, 5))]
    mass = mass + dt*sin(mass)
    inquire (file="hold", exist=is_held)
    if (is_held) call execute_command_line("sleep 0.005")
    last = .not. is_held .and. step >= steps
    dt = 0.999d0*dt  ! A compiler may drop this assignment if the next call is said to discard dt.
    if (mode == "plain") then
      dt = next_dt()
    else
      call livesteer_end_step(step, 1d0*step, next_dt, dt, last=last)
    end if
    write (trace, "(3z17)") dt, mass(1), mass(size(mass))
    if (last) exit
  end do
  if (mode /= "plain") call livesteer_close()
end program
