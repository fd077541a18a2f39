! Livesteer for Fortran 2018. Each procedure is the function of the same name in livesteer.h, which has the rules.
!
! - Sizes come from the arrays. Patches are numbered from 1, but cells are counted from 0, as clients see them.
! - With `stat`, a failure sets it below 0 and livesteer_error() gives the cause. Without, it stops the program
!   or, inside a callback, ends that callback as a failure.
! - An array that is bound needs the TARGET or POINTER attribute. Any section without vector subscripts will do, but
!   with gfortran, one that takes a component from each element, such as p%mass or z%im, is refused.
module livesteer
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, error_unit
  implicit none
  private
  public :: livesteer_error, livesteer_attach, livesteer_close, livesteer_checkpoint, livesteer_progress, &
            livesteer_agree, livesteer_looking, livesteer_apply, livesteer_caused, livesteer_publish, &
            livesteer_end_step, livesteer_on_access, livesteer_request, livesteer_next_request, &
            livesteer_mesh, livesteer_rectilinear, &
            livesteer_set_layout, livesteer_set_bounds, livesteer_points, livesteer_set_rows, &
            livesteer_parameters, livesteer_view, livesteer_delete, livesteer_binder, livesteer_bind, livesteer_edit, &
            livesteer_allocate, livesteer_writing, livesteer_release, livesteer_fail, livesteer_command, &
            livesteer_reaction_cost, livesteer_saved, &
            livesteer_react, livesteer_given, livesteer_get, livesteer_contains, livesteer_set, livesteer_callback, &
            livesteer_unstructured, livesteer_set_topology, livesteer_wanted

  integer, parameter :: dp = c_double, int64 = c_int64_t
  integer, parameter, public :: LIVESTEER_FAILED = -1, LIVESTEER_MISUSE = -2
  integer(c_int), parameter, public :: LIVESTEER_FLOAT64 = 0, LIVESTEER_FLOAT32 = 1, LIVESTEER_INT64 = 2, &
                                       LIVESTEER_INT32 = 3
  character(*), parameter, public :: LIVESTEER_ARGUMENTS = ""

  type, bind(c), public :: livesteer_comm
    integer(c_int) :: rank, size
    type(c_ptr) :: data
    type(c_funptr) :: minimum, broadcast, start_minimum, finish_minimum
  end type

  abstract interface
    !> Gives how many pieces it touched on this rank, or livesteer_fail("why").
    integer function livesteer_callback()
    end function

    real(dp) function proposing_one()
      import
    end function

    subroutine proposing_many(values)
      import
      real(dp), intent(out) :: values(:)
    end subroutine

    integer(c_intptr_t) function taking_descriptor(array)
      import
      type(*), target, intent(in) :: array(..)
    end function
  end interface

  type :: callbacks
    procedure(livesteer_callback), pointer, nopass :: handler => null(), check => null()
  end type

  type :: proposal
    procedure(proposing_one), pointer, nopass :: one => null()
    procedure(proposing_many), pointer, nopass :: many => null()
    integer :: count = 0
  end type

  ! How gfortran's description of an array begins, since version 8. `span` is the size of what holds each element.
  logical, parameter :: GFORTRAN = index(compiler_version(), "GCC") == 1
  type, bind(c) :: gfortran_descriptor
    type(c_ptr) :: data
    integer(c_size_t) :: offset, element_bytes
    integer(c_int32_t) :: version, rank_and_type
    integer(c_intptr_t) :: span
  end type

  !> With no reduction, with a function that gives one value, or with a subroutine that fills many.
  interface livesteer_end_step
    module procedure end_step_alone, end_step_one, end_step_many
  end interface

  interface livesteer_bind
    module procedure bind_float64, bind_float32, bind_int64, bind_int32
  end interface

  interface livesteer_get
    module procedure get_real, get_float, get_int64, get_int32, get_logical, get_text, get_array
  end interface

  include "livesteer_c.inc"

contains

  ! All are recursive, since flags such as -fno-automatic would otherwise keep their local arrays between calls.
  ! No assignment allocates, since -fno-realloc-lhs turns that off.

  ! The result's length is not deferred, since gfortran loses such a length under -fno-automatic.
  recursive function livesteer_error() result(text)
    character(c_length(c_error())) :: text
    character(kind=c_char), pointer :: letters(:)
    integer :: at
    call c_f_pointer(c_error(), letters, [len(text)])
    do at = 1, len(text)
      text(at:at) = letters(at)
    end do
  end function

  recursive integer function livesteer_fail(message)
    character(*), intent(in) :: message
    livesteer_fail = c_fail(c(message))
  end function

  !> An empty or unallocated `resume` starts afresh. `data_bytes` and `post` are as for livesteer_attach_copying.
  recursive subroutine livesteer_attach(comm, resume, options, stat, data_bytes, post)
    type(livesteer_comm), intent(in), optional :: comm
    integer(c_int8_t), intent(in), optional :: resume(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: data_bytes
    type(c_funptr), intent(in), optional :: post
    type(c_funptr) :: posting
    integer(c_int8_t), allocatable :: bytes(:)
    integer(c_size_t) :: count, copied
    count = 0
    copied = 0
    posting = c_null_funptr
    if (present(post)) posting = post
    if (present(data_bytes)) copied = data_bytes
    if (present(resume)) count = size(resume, kind=c_size_t)
    if (count > 0) allocate (bytes(count), source=resume)
    call check(c_attach(comm, copied, posting, bytes, count, c(options)), stat)
  end subroutine

  recursive subroutine livesteer_close(stat)
    integer, intent(out), optional :: stat
    call check(c_close(), stat)
  end subroutine

  !> With `together` true, it is livesteer_checkpoint_together.
  recursive subroutine livesteer_checkpoint(state, stat, together)
    integer(c_int8_t), allocatable, intent(out) :: state(:)
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: together
    procedure(c_checkpoint), pointer :: take
    integer(c_int8_t), pointer :: bytes(:)
    type(c_ptr) :: at
    integer(c_size_t) :: count
    take => c_checkpoint
    if (is_set(together)) take => c_checkpoint_together
    if (failed(take(at, count), stat)) return
    call c_f_pointer(at, bytes, [count])
    allocate (state(count), source=bytes)
  end subroutine

  recursive subroutine livesteer_saved(path, stat)
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call check(c_saved(c(path)), stat)
  end subroutine

  recursive subroutine livesteer_progress(step, index, stat)
    integer(int64), intent(out), optional :: step, index
    integer, intent(out), optional :: stat
    call check(c_progress(step, index), stat)
  end subroutine

  recursive subroutine end_step_alone(step, time, last, stat)
    integer, intent(in) :: step
    real(dp), intent(in) :: time
    logical, intent(in), optional :: last
    integer, intent(out), optional :: stat
    call check(c_end_step(int(step, int64), time, is_set(last), c_null_funptr, c_null_ptr, c_null_ptr, 0_c_size_t), stat)
  end subroutine

  recursive subroutine end_step_one(step, time, propose, value, last, stat)
    integer, intent(in) :: step
    real(dp), intent(in) :: time
    procedure(proposing_one) :: propose
    real(dp), intent(inout), target :: value  ! `propose` may read its old number, which intent(out) would discard.
    logical, intent(in), optional :: last
    integer, intent(out), optional :: stat
    type(proposal), target :: own
    own%one => propose
    own%count = 1
    call check(c_end_step(int(step, int64), time, is_set(last), c_funloc(run_proposal), c_loc(own), c_loc(value), &
                          1_c_size_t), stat)
  end subroutine

  recursive subroutine end_step_many(step, time, propose, values, last, stat)
    integer, intent(in) :: step
    real(dp), intent(in) :: time
    procedure(proposing_many) :: propose
    real(dp), intent(inout), target, contiguous :: values(:)
    logical, intent(in), optional :: last
    integer, intent(out), optional :: stat
    type(proposal), target :: own
    own%many => propose
    own%count = size(values)
    call check(c_end_step(int(step, int64), time, is_set(last), c_funloc(run_proposal), c_loc(own), c_loc(values), &
                          size(values, kind=c_size_t)), stat)
  end subroutine

  recursive integer(int64) function run_proposal(data, values) bind(c, name="livesteer_fortran_proposal")
    type(c_ptr), value :: data
    real(dp), intent(out) :: values(*)
    type(proposal), pointer :: own
    call c_f_pointer(data, own)
    if (associated(own%one)) values(1) = own%one()
    if (associated(own%many)) call own%many(values(:own%count))
    run_proposal = 0
  end function

  recursive subroutine livesteer_on_access(update, stat)
    procedure(livesteer_callback) :: update
    integer, intent(out), optional :: stat
    call check(c_on_access(c_funloc(run_handler), held(update)), stat)
  end subroutine

  recursive subroutine livesteer_agree(value, stat)
    real(dp), intent(inout) :: value
    integer, intent(out), optional :: stat
    call check(c_agree(value), stat)
  end subroutine

  recursive logical function livesteer_looking()
    livesteer_looking = c_looking()
  end function

  !> With `last` true, it is livesteer_apply_last.
  recursive subroutine livesteer_apply(step, time, stat, last)
    integer, intent(in) :: step
    real(dp), intent(in) :: time
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: last
    if (is_set(last)) call check(c_apply_last(int(step, int64), time), stat)
    if (.not. is_set(last)) call check(c_apply(int(step, int64), time), stat)
  end subroutine

  recursive logical function livesteer_caused(effect)
    character(*), intent(in) :: effect
    livesteer_caused = c_caused(c(effect))
  end function

  recursive subroutine livesteer_publish(step, time, stat)
    integer, intent(in) :: step
    real(dp), intent(in) :: time
    integer, intent(out), optional :: stat
    call check(c_publish(int(step, int64), time), stat)
  end subroutine

  !> There is one level more than there are `ratios`.
  recursive subroutine livesteer_mesh(name, domain, cells, fields, ratios, ghosts, options, stat)
    character(*), intent(in) :: name, fields
    real(dp), intent(in) :: domain(:)
    integer, intent(in) :: cells(:)
    integer, intent(in), optional :: ratios(:), ghosts
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    integer(c_int), allocatable :: finer(:)
    integer(c_int) :: border
    if (misfit(size(domain) == 2*size(cells), "domain needs two numbers for each of cells", stat)) return
    if (present(ratios)) allocate (finer(size(ratios)), source=int(ratios, c_int))
    if (.not. present(ratios)) allocate (finer(0))
    border = 0
    if (present(ghosts)) border = int(ghosts, c_int)
    call check(c_mesh(c(name), size(cells, kind=c_int), domain, int(cells, c_int), size(finer, kind=c_int) + 1_c_int, &
                      finer, border, c(fields), c(options)), stat)
  end subroutine

  !> `coordset` is [x, y, z], the edges of the cells along each axis, and `centres` is laid out likewise.
  recursive subroutine livesteer_rectilinear(name, cells, coordset, fields, centres, options, stat)
    character(*), intent(in) :: name, fields
    integer, intent(in) :: cells(:)
    real(dp), intent(in) :: coordset(:)
    real(dp), intent(in), optional, contiguous :: centres(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    if (misfit(size(coordset) == sum(cells + 1), "coordset needs one more edge than cells along each axis", stat)) return
    if (present(centres)) then
      if (misfit(size(centres) == sum(cells), "centres needs a number for each cell along each axis", stat)) return
    end if
    call check(c_rectilinear(c(name), size(cells, kind=c_int), int(cells, c_int), coordset, centres, c(fields), &
                             c(options)), stat)
  end subroutine

  !> `lo` and `hi` are (axis, patch).
  recursive subroutine livesteer_set_layout(mesh, level, lo, hi, stat)
    character(*), intent(in) :: mesh
    integer, intent(in) :: level(:), lo(:, :), hi(:, :)
    integer, intent(out), optional :: stat
    if (misfit(all(shape(lo) == shape(hi)) .and. size(lo, 2) == size(level), "lo and hi must be (axis, patch)", stat)) return
    call check(c_set_layout(c(mesh), size(level, kind=c_size_t), size(lo, 1, c_int), int(level, c_int), int(lo, c_int), &
                            int(hi, c_int)), stat)
  end subroutine

  recursive subroutine livesteer_set_bounds(mesh, field, high, low, stat)
    character(*), intent(in) :: mesh, field
    real(dp), intent(in), optional :: high(:), low(:)
    integer, intent(out), optional :: stat
    real(dp), allocatable :: highs(:), lows(:)
    integer(c_size_t) :: count
    count = 0
    if (present(high)) allocate (highs(size(high)), source=high)
    if (present(high)) count = size(high)
    if (present(low)) then
      if (misfit(.not. present(high) .or. count == size(low), "high and low differ in size", stat)) return
      allocate (lows(size(low)), source=low)
      count = size(low)
    end if
    call check(c_set_bounds(c(mesh), c(field), count, highs, lows), stat)
  end subroutine

  recursive subroutine livesteer_unstructured(name, domain, fields, options, stat)
    character(*), intent(in) :: name, fields
    real(dp), intent(in) :: domain(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    if (misfit(mod(size(domain), 2) == 0, "domain needs a low corner and a high one", stat)) return
    call check(c_unstructured(c(name), int(size(domain)/2, c_int), domain, c(fields), c(options)), stat)
  end subroutine

  ! `coordset` is (axis, vertex) and `connectivity` is (corner, cell). Vertices are numbered from 1.
  recursive subroutine livesteer_set_topology(mesh, coordset, connectivity, ghost, vertex_ghost, stat)
    character(*), intent(in) :: mesh
    real(dp), intent(in) :: coordset(:, :)
    integer, intent(in) :: connectivity(:, :)
    logical, intent(in), optional :: ghost(:), vertex_ghost(:)
    integer, intent(out), optional :: stat
    logical(c_bool), allocatable :: flags(:), vertex_flags(:)
    integer(c_size_t) :: vertices, cells
    vertices = size(coordset, 2, c_size_t)
    cells = size(connectivity, 2, c_size_t)
    if (misfit(size(coordset, 1) == 2, "coordset must be (2, vertex)", stat)) return
    if (present(ghost)) then
      if (misfit(size(ghost) == cells, "ghost needs a flag for each cell", stat)) return
      allocate (flags(cells), source=logical(ghost, c_bool))
    end if
    if (present(vertex_ghost)) then
      if (misfit(size(vertex_ghost) == vertices, "vertex_ghost needs a flag for each vertex", stat)) return
      allocate (vertex_flags(vertices), source=logical(vertex_ghost, c_bool))
    end if
    call check(c_set_topology(c(mesh), vertices, coordset, cells, size(connectivity, 1, c_int), &
                              int(connectivity, c_int), 1_c_int, flags, vertex_flags), stat)
  end subroutine

  recursive subroutine livesteer_points(name, domain, fields, options, stat)
    character(*), intent(in) :: name, fields
    real(dp), intent(in) :: domain(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    if (misfit(mod(size(domain), 2) == 0, "domain needs a low corner and a high one", stat)) return
    call check(c_points(c(name), int(size(domain)/2, c_int), domain, c(fields), c(options)), stat)
  end subroutine

  !> `positions` is (axis, point).
  recursive subroutine livesteer_set_rows(points, ids, positions, ghost, stat)
    character(*), intent(in) :: points
    integer(int64), intent(in), optional :: ids(:)
    real(dp), intent(in) :: positions(:, :)
    logical, intent(in), optional :: ghost(:)
    integer, intent(out), optional :: stat
    logical(c_bool), allocatable :: flags(:)
    integer(int64), allocatable :: numbers(:)
    integer(c_size_t) :: count
    count = size(positions, 2, c_size_t)
    if (present(ids)) then
      if (misfit(size(ids) == count, "positions must be (axis, point)", stat)) return
      allocate (numbers(count), source=ids)
    end if
    if (present(ghost)) then
      if (misfit(size(ghost) == count, "ghost needs a flag for each point", stat)) return
      allocate (flags(count), source=logical(ghost, c_bool))
    end if
    call check(c_set_rows(c(points), count, size(positions, 1, c_int), numbers, positions, flags), stat)
  end subroutine

  recursive subroutine livesteer_parameters(name, params, defaults, options, stat)
    character(*), intent(in) :: name, params
    real(dp), intent(in), optional :: defaults(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    real(dp), allocatable :: values(:)
    if (present(defaults)) allocate (values(size(defaults)), source=defaults)
    if (.not. present(defaults)) allocate (values(0))
    call check(c_parameters(c(name), c(params), size(values, kind=c_size_t), values, c(options)), stat)
  end subroutine

  recursive subroutine livesteer_view(object, name, path, stat)
    character(*), intent(in) :: object, name, path
    integer, intent(out), optional :: stat
    call check(c_view(c(object), c(name), c(path)), stat)
  end subroutine

  recursive subroutine livesteer_delete(object, stat)
    character(*), intent(in) :: object
    integer, intent(out), optional :: stat
    call check(c_delete(c(object)), stat)
  end subroutine

  !> In a binder: whether this is the field that it is being run for.
  recursive logical function livesteer_wanted(object, field)
    character(*), intent(in) :: object, field
    livesteer_wanted = c_wanted(c(object), c(field))
  end function

  !> `binder` calls livesteer_bind for each of the object's fields, and gives 0.
  recursive subroutine livesteer_binder(object, binder, stat)
    character(*), intent(in) :: object
    procedure(livesteer_callback) :: binder
    integer, intent(out), optional :: stat
    call check(c_binder(c(object), c_funloc(run_handler), held(binder)), stat)
  end subroutine

  ! A mesh's array is (x, y, [z,] [patch]), and a point set's is ([value,] point). With `patch`, it is that patch's,
  ! and every patch must be bound. As a pointer, it can't be a compiler's passing copy.
  recursive subroutine bind_float64(object, field, array, patch, stat)
    real(c_double), pointer, intent(in) :: array(..)
    integer(c_int), parameter :: code = LIVESTEER_FLOAT64
    include "livesteer_bind.inc"
  end subroutine

  recursive subroutine bind_float32(object, field, array, patch, stat)
    real(c_float), pointer, intent(in) :: array(..)
    integer(c_int), parameter :: code = LIVESTEER_FLOAT32
    include "livesteer_bind.inc"
  end subroutine

  recursive subroutine bind_int64(object, field, array, patch, stat)
    integer(c_int64_t), pointer, intent(in) :: array(..)
    integer(c_int), parameter :: code = LIVESTEER_INT64
    include "livesteer_bind.inc"
  end subroutine

  recursive subroutine bind_int32(object, field, array, patch, stat)
    integer(c_int32_t), pointer, intent(in) :: array(..)
    integer(c_int), parameter :: code = LIVESTEER_INT32
    include "livesteer_bind.inc"
  end subroutine

  recursive integer(c_intptr_t) function span_in(descriptor) bind(c, name="livesteer_fortran_span")
    type(gfortran_descriptor), intent(in) :: descriptor
    span_in = descriptor%span
  end function

  recursive subroutine bind_strided(object, field, code, at, extents, patch, stat)
    character(*), intent(in) :: object, field
    integer(c_int), intent(in) :: code
    type(c_ptr), intent(in) :: at(0:4)
    integer(int64), intent(in) :: extents(:)
    integer, intent(in), optional :: patch
    integer, intent(out), optional :: stat
    integer(c_intptr_t) :: address(0:4)
    integer(c_int) :: axes, which
    axes = size(extents, kind=c_int)
    if (misfit(axes >= 1 .and. axes <= 4, "an array has 1 to 4 axes", stat)) return
    which = -1
    if (present(patch)) then
      if (misfit(patch >= 1, "patches are numbered from 1", stat)) return
      which = int(patch - 1, c_int)
    end if
    address = transfer(at, address)
    call check(c_bind_strided(c(object), c(field), which, code, at(0), axes, extents(axes:1:-1), &
                              int(address(axes:1:-1) - address(0), int64)), stat)
  end subroutine

  recursive subroutine livesteer_edit(object, field, stat)
    character(*), intent(in) :: object, field
    integer, intent(out), optional :: stat
    call check(c_edit(c(object), c(field)), stat)
  end subroutine

  !> Give `data` its shape with c_f_pointer.
  recursive subroutine livesteer_allocate(type, extents, data, stat)
    integer(c_int), intent(in) :: type
    integer, intent(in) :: extents(:)
    type(c_ptr), intent(out) :: data
    integer, intent(out), optional :: stat
    call check(c_allocate(type, product(int(max(extents, 0), c_size_t)), data), stat)
  end subroutine

  recursive subroutine livesteer_writing(data, stat)
    type(c_ptr), intent(in), optional :: data
    integer, intent(out), optional :: stat
    if (present(data)) call check(c_writing(data), stat)
    if (.not. present(data)) call check(c_writing(c_null_ptr), stat)
  end subroutine

  recursive subroutine livesteer_release(data, stat)
    type(c_ptr), intent(in) :: data
    integer, intent(out), optional :: stat
    call check(c_release(data), stat)
  end subroutine

  recursive subroutine livesteer_command(object, name, params, handler, checker, options, stat)
    character(*), intent(in) :: object, name, params
    procedure(livesteer_callback) :: handler
    procedure(livesteer_callback), optional :: checker
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    call check(c_command(c(object), c(name), c(params), c(options), c_funloc(run_handler), checking(present(checker)), &
                         held(handler, checker)), stat)
  end subroutine

  recursive subroutine livesteer_request(object, name, params, checker, options, stat)
    character(*), intent(in) :: object, name, params
    procedure(livesteer_callback), optional :: checker
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    call check(c_request(c(object), c(name), c(params), c(options), checking(present(checker)), held(checker=checker)), stat)
  end subroutine

  recursive logical function livesteer_next_request(object, name)
    character(*), intent(in) :: object, name
    livesteer_next_request = c_next_request(c(object), c(name))
  end function

  recursive subroutine livesteer_react(effect, reaction, per_step, stat)
    character(*), intent(in) :: effect
    procedure(livesteer_callback) :: reaction
    integer, intent(in), optional :: per_step
    integer, intent(out), optional :: stat
    if (present(per_step)) error stop "livesteer_react no longer takes per_step; delete that argument"
    call check(c_react(c(effect), c_funloc(run_handler), held(reaction)), stat)
  end subroutine

  recursive subroutine livesteer_reaction_cost(effect, cost_s, stat)
    character(*), intent(in) :: effect
    real(c_double), intent(in) :: cost_s
    integer, intent(out), optional :: stat
    call check(c_reaction_cost(c(effect), cost_s), stat)
  end subroutine

  !> The data for run_handler and run_check. It is never freed.
  recursive type(c_ptr) function held(handler, checker)
    procedure(livesteer_callback), optional :: handler, checker
    type(callbacks), pointer :: own
    allocate (own)
    if (present(handler)) own%handler => handler
    if (present(checker)) own%check => checker
    held = c_loc(own)
  end function

  recursive type(c_funptr) function checking(has_check)
    logical, intent(in) :: has_check
    checking = c_null_funptr
    if (has_check) checking = c_funloc(run_check)
  end function

  recursive integer(int64) function run_handler(data) bind(c, name="livesteer_fortran_handler")
    type(c_ptr), value :: data
    type(callbacks), pointer :: own
    call c_f_pointer(data, own)
    run_handler = own%handler()
  end function

  recursive integer(int64) function run_check(data) bind(c, name="livesteer_fortran_check")
    type(c_ptr), value :: data
    type(callbacks), pointer :: own
    call c_f_pointer(data, own)
    run_check = own%check()
  end function

  recursive logical function livesteer_given(owner, name)
    character(*), intent(in) :: owner, name
    livesteer_given = c_given(c(owner), c(name))
  end function

  recursive subroutine get_real(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    real(dp), intent(out) :: value
    integer, intent(out), optional :: stat
    call check(c_get(c(owner), c(name), value), stat)
  end subroutine

  recursive subroutine get_float(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    real(c_float), intent(out) :: value
    integer, intent(out), optional :: stat
    call check(c_get_float(c(owner), c(name), value), stat)
  end subroutine

  recursive subroutine get_int64(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    integer(int64), intent(out) :: value
    integer, intent(out), optional :: stat
    call check(c_get_int(c(owner), c(name), value), stat)
  end subroutine

  recursive subroutine get_int32(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    integer(c_int32_t), intent(out) :: value
    integer, intent(out), optional :: stat
    call check(c_get_int32(c(owner), c(name), value), stat)
  end subroutine

  recursive subroutine get_logical(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    logical, intent(out) :: value
    integer, intent(out), optional :: stat
    integer(int64) :: wide
    if (.not. failed(c_get_int(c(owner), c(name), wide), stat)) value = wide /= 0
  end subroutine

  recursive subroutine get_text(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    character(*), intent(out) :: value
    integer, intent(out), optional :: stat
    character(len(value) + 1) :: text
    if (failed(c_get_text(c(owner), c(name), text, len(text, c_size_t)), stat)) return
    value = text(:index(text, c_null_char) - 1)
  end subroutine

  recursive subroutine get_array(owner, name, value, stat)
    character(*), intent(in) :: owner, name
    real(dp), allocatable, intent(out) :: value(:)
    integer, intent(out), optional :: stat
    integer(c_size_t) :: count
    if (failed(c_get_array(c(owner), c(name), capacity=0_c_size_t, count=count), stat)) return
    allocate (value(count))
    call check(c_get_array(c(owner), c(name), value, size(value, kind=c_size_t), count), stat)
  end subroutine

  !> `positions` is (axis, point).
  recursive subroutine livesteer_contains(owner, name, positions, inside, stat)
    character(*), intent(in) :: owner, name
    real(dp), intent(in) :: positions(:, :)
    logical, intent(out) :: inside(:)
    integer, intent(out), optional :: stat
    logical(c_bool), allocatable :: flags(:)
    if (misfit(size(positions, 2) == size(inside), "positions must be (axis, point)", stat)) return
    allocate (flags(size(inside)))
    if (failed(c_contains(c(owner), c(name), size(positions, 1, c_int), size(flags, kind=c_size_t), positions, flags), &
               stat)) return
    inside = flags
  end subroutine

  recursive subroutine livesteer_set(parameters, name, value, stat)
    character(*), intent(in) :: parameters, name
    real(dp), intent(in) :: value
    integer, intent(out), optional :: stat
    call check(c_set(c(parameters), c(name), value), stat)
  end subroutine

  recursive logical(c_bool) function is_set(flag)
    logical, intent(in), optional :: flag
    is_set = .false.
    if (present(flag)) is_set = flag
  end function

  recursive function c(text)
    character(*), intent(in), optional :: text
    character(:, c_char), allocatable :: c
    if (present(text)) then
      allocate (c, source=trim(text)//c_null_char)
    else
      allocate (c, source=c_null_char)
    end if
  end function

  recursive subroutine check(code, stat)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: stat
    if (present(stat)) then
      stat = code
    else if (code /= 0) then
      call c_leave_callback()
      write (error_unit, "(2a)") "livesteer: ", livesteer_error()
      flush (error_unit)
      error stop 1
    end if
  end subroutine

  recursive logical function failed(code, stat)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: stat
    call check(code, stat)
    failed = code /= 0
  end function

  !> Fails the call with this message, unless the arguments fit.
  recursive logical function misfit(fits, message, stat)
    logical, intent(in) :: fits
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    misfit = .not. fits
    if (present(stat)) stat = 0
    if (misfit) call check(min(c_fail(c(message)), int(LIVESTEER_MISUSE, c_int)), stat)
  end function
end module
