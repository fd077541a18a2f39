! ending.c, in Fortran.
module row
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use livesteer
  implicit none
  integer :: rank, at
  real(dp), target :: cell(1, 1) = 10
contains
  integer function lay_out()
    call livesteer_set_layout("row", [0], reshape([at, 0], [2, 1]), reshape([at + 1, 1], [2, 1]))
    lay_out = 0
  end function

  integer function bind_row()
    call livesteer_bind("row", "u", cell)
    bind_row = 0
  end function

  subroutine propose(values)
    real(dp), intent(out) :: values(:)
    values = [cell(1, 1), -cell(1, 1)]
  end subroutine

  integer function check_note()
    real(dp) :: number
    call livesteer_get(LIVESTEER_ARGUMENTS, "number", number)
    check_note = 2
    if (rank > 0 .and. number < 0) check_note = livesteer_fail("no negative notes")
  end function
end module

program main
  use mpi
  use row
  use livesteer_mpi
  implicit none
  real(dp) :: values(2), before = 0, notes = 0, number
  integer :: step = 0, code
  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call livesteer_attach_mpi(MPI_COMM_WORLD)
  call livesteer_mesh("row", [0.0_dp, 0.0_dp, 2.0_dp, 1.0_dp], [2, 1], "u = {writable = true}")
  call livesteer_binder("row", bind_row)
  call livesteer_on_access(lay_out)
  call livesteer_parameters("job", "notes = 0, least = 0, most = 0, since = 0")
  call livesteer_request("row", "note", "number = 0", check_note)
  call livesteer_request("job", "stop", "", options="effects = ['stop']")
  do while (.not. livesteer_caused("last"))
    step = step + 1
    at = mod(rank + step, 2)
    call livesteer_end_step(step, real(step, dp), propose, values, last=livesteer_caused("stop") .and. rank > 0)
    if (values(1) - values(2) /= before) call livesteer_set("job", "since", real(step, dp))
    before = values(1) - values(2)
    do while (livesteer_next_request("row", "note"))
      call livesteer_get(LIVESTEER_ARGUMENTS, "number", number)
      notes = 10*notes + number
    end do
    call livesteer_set("job", "notes", notes)
    call livesteer_set("job", "least", values(1))
    call livesteer_set("job", "most", -values(2))
    call execute_command_line("true")  ! to take some time
  end do
  call livesteer_close()
  call MPI_Finalize(code)
end program
