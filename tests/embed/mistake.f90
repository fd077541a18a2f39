! It makes one mistake with `stat`, prints its cause, and then makes it without.
program main
  use livesteer
  integer :: stat
  call livesteer_attach()
  call livesteer_set_layout("absent", [0], reshape([0, 0], [2, 1]), reshape([1, 1], [2, 1]), stat)
  print *, livesteer_error()
  call livesteer_set_layout("absent", [0], reshape([0, 0], [2, 1]), reshape([1, 1], [2, 1]))
  print *, "went on"
end program
