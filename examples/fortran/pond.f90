! Waves on a pond, driven by a paddle. Each rank has a band of rows, stored as Clawpack does: q(equation, i, j).
!
!     mpifort -O2 $(livesteer config --fortran-mpi) pond.f90 $(livesteer config --libs) -o pond
!     livesteer run --ranks 2 -- ./pond [STEPS [CHECKPOINT]]
module pond
  use, intrinsic :: iso_fortran_env, only: dp => real64, int8, int64
  use mpi
  use livesteer
  implicit none
  integer, parameter :: nx = 600, ny = 400
  real(dp), parameter :: dx = 0.1_dp, gravity = 9.81_dp
  real(dp), allocatable, target :: q(:, :, :), gauge(:)  ! q is the level, and the velocities at the low faces
  real(dp) :: time = 0
  integer :: step = 0, rank, ranks, first, last, code

contains

  subroutine exchange()
    integer :: below, above
    below = merge(rank - 1, MPI_PROC_NULL, rank > 0)
    above = merge(rank + 1, MPI_PROC_NULL, rank < ranks - 1)
    call MPI_Sendrecv(q(:, :, first), 3*(nx + 2), MPI_DOUBLE_PRECISION, below, 0, q(:, :, last + 1), 3*(nx + 2), &
                      MPI_DOUBLE_PRECISION, above, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, code)
    call MPI_Sendrecv(q(:, :, last), 3*(nx + 2), MPI_DOUBLE_PRECISION, above, 0, q(:, :, first - 1), 3*(nx + 2), &
                      MPI_DOUBLE_PRECISION, below, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, code)
  end subroutine

  subroutine advance(dt, depth, stroke)
    real(dp), intent(in) :: dt, depth, stroke
    integer :: j
    call exchange()
    do j = first, last
      q(2, 1, j) = stroke*sin(2*time)
      q(2, 2:nx, j) = q(2, 2:nx, j) - dt*gravity/dx*(q(1, 2:nx, j) - q(1, 1:nx - 1, j))
      if (j > 1) q(3, 1:nx, j) = q(3, 1:nx, j) - dt*gravity/dx*(q(1, 1:nx, j) - q(1, 1:nx, j - 1))
    end do
    call exchange()
    do j = first, last
      q(1, 1:nx, j) = q(1, 1:nx, j) - dt*depth/dx*(q(2, 2:nx + 1, j) - q(2, 1:nx, j) + q(3, 1:nx, j + 1) - q(3, 1:nx, j))
    end do
    gauge(1) = q(1, 10, first)
  end subroutine

  integer function splash()
    real(dp), allocatable :: at(:)
    real(dp) :: height
    integer :: i, j
    call livesteer_get(LIVESTEER_ARGUMENTS, "at", at)
    call livesteer_get(LIVESTEER_ARGUMENTS, "height", height)
    call livesteer_edit("water", "level")
    do concurrent (j=first:last, i=1:nx)
      q(1, i, j) = q(1, i, j) + height*max(0.0_dp, 1 - hypot((i - 0.5_dp)*dx - at(1), (j - 0.5_dp)*dx - at(2)))
    end do
    splash = 1
  end function

  integer function check_splash()
    real(dp) :: height, depth
    call livesteer_get(LIVESTEER_ARGUMENTS, "height", height)
    call livesteer_get("paddle", "depth", depth)
    check_splash = 0
    if (abs(height) > depth) check_splash = livesteer_fail("the splash is higher than the pond is deep")
  end function

  real(dp) function stable_dt()
    real(dp) :: depth
    call livesteer_get("paddle", "depth", depth)
    stable_dt = 0.5_dp*dx/sqrt(gravity*depth)
  end function

  integer function bind_fields()  ! Livesteer calls this whenever it needs a field.
    call livesteer_bind("water", "level", q(1, :, :))
    call livesteer_bind("water", "u", q(2, :, :))
    call livesteer_bind("water", "v", q(3, :, :))
    call livesteer_bind("gauges", "level", gauge)
    bind_fields = 0
  end function

  subroutine declare()
    real(dp), parameter :: domain(4) = [0.0_dp, 0.0_dp, nx*dx, ny*dx]
    call livesteer_mesh("water", domain, [nx, ny], "level = {unit = 'm', writable = true}, " // &
                        "u = {unit = 'm/s', writable = true}, v = {unit = 'm/s', writable = true}, " // &
                        "speed = {unit = 'm/s', derive = 'hypot(u, v)'}", &
                        ghosts=1, options="unit = 'm', time_unit = 's'")
    call livesteer_set_layout("water", [0], reshape([0, first - 1], [2, 1]), reshape([nx, last], [2, 1]))
    call livesteer_binder("water", bind_fields)
    call livesteer_command("water", "splash", "at = {type = 'point'}, height = {default = 0.1, unit = 'm'}", &
                           splash, check_splash, "doc = 'Drop a stone.'")

    call livesteer_points("gauges", domain, "level = {unit = 'm', writable = false}")
    call livesteer_set_rows("gauges", [int(rank, int64)], reshape([9.5_dp*dx, (first - 0.5_dp)*dx], [2, 1]))
    call livesteer_binder("gauges", bind_fields)

    call livesteer_parameters("paddle", "stroke = {default = 0.05, unit = 'm/s', low = 0, high = 1}, " // &
                              "depth = {default = 2, unit = 'm', low = 0.1, high = 10}, paused = false")
    call livesteer_request("paddle", "save", "", options="effects = ['save'], doc = 'Write a checkpoint.'")
    call livesteer_request("paddle", "stop", "", options="effects = ['stop'], doc = 'End the run.'")
  end subroutine

  integer function open_checkpoint(name, status) result(unit)
    character(*), intent(in) :: name, status
    character(4096) :: path
    write (path, "(a, '.', i0)") trim(name), rank
    open (newunit=unit, file=path, access="stream", status=status)
  end function

  subroutine save(name)
    character(*), intent(in) :: name
    integer(int8), allocatable :: state(:)
    integer :: unit
    call livesteer_checkpoint(state, together=.true.)
    unit = open_checkpoint(name, "replace")
    write (unit) step, size(state), time, q, state
    close (unit)
  end subroutine

  subroutine load(name, state)
    character(*), intent(in) :: name
    integer(int8), allocatable, intent(out) :: state(:)
    integer :: unit, bytes
    unit = open_checkpoint(name, "old")
    read (unit) step, bytes, time, q
    allocate (state(bytes))
    read (unit) state
    close (unit)
  end subroutine
end module

program main
  use pond
  use livesteer_mpi
  implicit none
  integer(int8), allocatable :: state(:)
  character(4096) :: word
  real(dp) :: dt, depth, stroke
  integer :: steps = huge(0)
  logical :: paused, ending

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, code)
  first = ny*rank/ranks + 1
  last = ny*(rank + 1)/ranks
  allocate (q(3, 0:nx + 1, first - 1:last + 1), gauge(1), source=0.0_dp)
  call get_command_argument(1, word)
  if (word /= "") read (word, *) steps
  call get_command_argument(2, word)
  if (word /= "") call load(word, state)
  call livesteer_attach_mpi(MPI_COMM_WORLD, state)
  call declare()

  dt = stable_dt()
  ending = step >= steps
  do while (.not. ending)
    call livesteer_get("paddle", "depth", depth)
    call livesteer_get("paddle", "stroke", stroke)
    call livesteer_get("paddle", "paused", paused)
    if (.not. paused) call advance(dt, depth, stroke)
    step = step + 1
    time = time + dt

    ending = livesteer_caused("stop")  ! So `stop` ends the run after one more step.
    if (step >= steps) ending = .true.
    call livesteer_end_step(step, time, stable_dt, dt, last=ending)  ! in place of the solver's MPI_Allreduce
    if (livesteer_caused("save")) call save("saved")
  end do
  call livesteer_close()
  call save("last")
  call MPI_Finalize(code)
end program
