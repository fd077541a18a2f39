! Two patches that gain 1 a step after step 5, and move as the argument says. `bed` is static, and bound patch by patch.
module moving
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  interface
    subroutine usleep(us) bind(c)
      import
      integer(c_int), value :: us
    end subroutine
  end interface
  type patch
    type(c_ptr) :: at = c_null_ptr
    real(c_double), pointer :: h(:, :) => null()
  end type
  type(patch) :: q(2), old(2), older(2)
  real(c_double), target :: bed(4, 4, 2)
  logical :: at_boundary = .true.
contains
  integer function bind_fields()
    integer :: i
    if (.not. at_boundary) error stop "the binder was run while the solver was moving its patches"
    do i = 2, 1, -1
      call livesteer_bind("water", "h", q(i)%h, patch=i)
    end do
    bind_fields = 0
  end function

  subroutine make(new)
    type(patch), intent(out) :: new
    call livesteer_allocate(LIVESTEER_FLOAT64, [4, 4], new%at)
    call c_f_pointer(new%at, new%h, [4, 4])
    new%h = 0
  end subroutine

  subroutine advance(how, step)
    character(*), intent(in) :: how
    integer, intent(in) :: step
    type(patch) :: spare
    integer :: i
    do i = 1, 2
      select case (how)
      case ("renewed")
        old(i) = q(i)
        call make(q(i))
        q(i)%h = old(i)%h + 1
        call livesteer_release(old(i)%at)
      case ("swapped", "ring")
        spare = old(i)
        if (how == "ring") spare = older(i)
        if (how == "ring") older(i) = old(i)
        old(i) = q(i)
        q(i) = spare
        q(i)%h = old(i)%h + 1
      case ("subcycled")
        if (mod(step, 2) == 1) q(i)%h = q(i)%h + 2
      end select
    end do
  end subroutine
end module

program main
  use moving
  implicit none
  character(16) :: how
  integer :: step, i
  real(c_double) :: dt
  call get_command_argument(1, how)
  call livesteer_attach()
  call livesteer_mesh("water", [0d0, 0d0, 8d0, 4d0], [8, 4], "h = {unit = 'm', writable = true}, bed = {static = true}")
  call livesteer_set_layout("water", [0, 0], reshape([0, 0, 4, 0], [2, 2]), reshape([4, 4, 8, 4], [2, 2]))
  do i = 1, 2
    call make(q(i))
    call make(old(i))
    call make(older(i))
    bed(:, :, i) = i
    call livesteer_bind("water", "bed", bed(:, :, i), patch=i)
  end do
  call livesteer_binder("water", bind_fields)
  do step = 1, 1000000
    at_boundary = .false.
    call usleep(5000)
    call livesteer_writing()
    if (step > 5) call advance(trim(how), step)
    dt = 1
    call livesteer_agree(dt)
    at_boundary = .true.
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
end program
