! Patches of different sizes with odd bounds, sections, every type of value, and mistakes, with no MPI.
module calls
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface
  real(c_float), target :: small(0:0, -1:0), large(5:7, 2)
  integer(c_int64_t), target :: tracks(3, 4)
  real(c_double), pointer :: age(:, :, :, :) => null()
  integer :: mistake = 0
contains
  integer function bind_fields()
    if (mistake == 1) call livesteer_bind("flat", "a", large, patch=1)
    if (mistake == 2) call livesteer_bind("flat", "a", large, patch=0)
    if (mistake /= 3) call livesteer_bind("flat", "a", large, patch=2)
    call livesteer_bind("flat", "a", small, patch=1)
    if (associated(age)) call livesteer_bind("cube", "age", age(:, :merge(2, 3, mistake == 4), :, :))
    call livesteer_bind("floats", "track", tracks(2:, 4:1:-2))
    bind_fields = 0
  end function

  subroutine binder_is_refused(object, which, words)
    character(*), intent(in) :: object, words
    integer, intent(in) :: which
    integer :: stat
    mistake = which
    call livesteer_binder(object, bind_fields, stat)
    call refused(stat, words)
    mistake = 0
  end subroutine

  integer function note()
    character(12) :: text
    integer :: whole, stat
    logical :: inside(2)
    call livesteer_get(LIVESTEER_ARGUMENTS, "whole", whole, stat)
    note = stat
    if (stat /= 0) return
    call livesteer_get(LIVESTEER_ARGUMENTS, "text", text)
    call livesteer_contains(LIVESTEER_ARGUMENTS, "region", reshape([0.5d0, 0.5d0, 3d0, 0.5d0], [2, 2]), inside)
    if (text /= "a 'b'" .or. livesteer_given(LIVESTEER_ARGUMENTS, "extra") .or. inside(1) .or. .not. inside(2)) error stop
    note = whole
  end function

  subroutine refused(stat, words)
    integer, intent(in) :: stat
    character(*), intent(in) :: words
    if (stat /= LIVESTEER_MISUSE .or. index(livesteer_error(), words) == 0) error stop livesteer_error()
  end subroutine
end module

program main
  use calls
  implicit none
  type(c_ptr) :: memory
  real(c_double) :: dt
  integer :: i, step, stat
  logical :: done

  small = reshape([0, 4], [1, 2])
  large = reshape([1, 2, 3, 5, 6, 7], [3, 2])
  tracks = reshape([(i, i=1, 12)], [3, 4])
  call livesteer_attach()
  call livesteer_mesh("flat", [0d0, 0d0, 4d0, 2d0], [4, 2], "a = {dtype = 'float32'}", ratios=[2, 4])
  call livesteer_set_layout("flat", [0, 0], reshape([0, 0, 1, 0], [2, 2]), reshape([1, 2, 4, 2], [2, 2]))
  call livesteer_bind("flat", "a", small, patch=1, stat=stat)
  call refused(stat, "give that to livesteer_binder")
  call binder_is_refused("flat", 1, "its box needs (2, 1)")
  call binder_is_refused("flat", 2, "numbered from 1")
  call binder_is_refused("flat", 3, "no array for patch 1")
  call livesteer_binder("flat", bind_fields)
  call livesteer_command("flat", "note", "whole = {type = 'int'}, text = {default = '', max_bytes = 12}, " // &
                         "region = {type = 'region'}, extra = {type = 'float', nullable = true}", note)
  call livesteer_mesh("cube", [0d0, 0d0, 0d0, 4d0, 3d0, 2d0], [4, 3, 2], "age = 'steps'")
  call livesteer_set_layout("cube", [0, 0], reshape([0, 0, 0, 2, 0, 0], [3, 2]), reshape([2, 3, 2, 4, 3, 2], [3, 2]))
  call livesteer_allocate(LIVESTEER_FLOAT64, [2, 3, 2, 2], memory)
  call c_f_pointer(memory, age, [2, 3, 2, 2])
  call binder_is_refused("cube", 4, "shape")
  call livesteer_binder("cube", bind_fields)
  call livesteer_points("floats", [0d0, 0d0, 4d0, 2d0], "track = {dtype = 'int64'}")
  call livesteer_set_rows("floats", [7_c_int64_t, 9_c_int64_t], reshape([1d0, 1d0, 2d0, 1d0], [2, 2]), [.false., .false.])
  call livesteer_binder("floats", bind_fields)
  call livesteer_points("dust", [0d0, 0d0, 4d0, 2d0], "", "ids = false")
  call livesteer_set_rows("dust", positions=reshape([3d0, 1d0], [2, 1]))
  call livesteer_parameters("physics", "stop = false")

  do step = 1, huge(0) - 1
    call livesteer_writing(memory)
    age = step
    dt = 1
    call livesteer_agree(dt)
    if (livesteer_looking()) call livesteer_set_bounds("flat", "a", high=[4d0, 7d0])
    call livesteer_apply(step, step*dt)
    call livesteer_publish(step, step*dt)
    call livesteer_get("physics", "stop", done)
    if (done) exit
    stat = usleep(3000)
  end do
  call livesteer_close()
end program
