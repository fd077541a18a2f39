! Every way of naming an array is bound to its own memory, or refused. A line is printed for each.
module sections
  use, intrinsic :: iso_c_binding
  use livesteer
  implicit none
  integer, parameter :: dp = c_double
  type :: particle
    real(dp) :: x, y, mass, velocity(2)
    integer(c_int32_t) :: kind, rank
  end type
  type :: lone
    real(dp) :: mass
  end type
  type :: model
    real(dp), allocatable :: mass(:)
    real(dp), pointer :: other(:)
    real(dp) :: fixed(4)
    type(particle), allocatable :: particles(:)
  end type
  integer :: stat
contains
  !> Declares a field for the next binding. The test asks for all those that were bound.
  function field(name, dtype)
    character(*), intent(in) :: name
    character(*), intent(in), optional :: dtype
    character(len(name)) :: field
    integer :: i
    if (present(dtype)) call livesteer_points(name, [0d0, 0d0, 1d0, 1d0], "a = {static = true, dtype = '"//dtype//"'}")
    if (.not. present(dtype)) call livesteer_points(name, [0d0, 0d0, 1d0, 1d0], "a = {static = true}")
    call livesteer_set_rows(name, [(int(i, c_int64_t), i=1, 4)], reshape([(0.5d0, i=1, 8)], [2, 4]))
    field = name
  end function

  subroutine tell(name)
    character(*), intent(in) :: name
    if (stat == 0) print "(2a)", name, " bound"
    if (stat /= 0) print "(3a)", name, " refused ", livesteer_error()
    if (stat /= 0) call livesteer_delete(name)
  end subroutine

  subroutine through_dummies(shaped, sized, owner)
    real(dp), target :: shaped(0:), sized(4)
    class(model), target :: owner
    call livesteer_bind(field("shaped"), "a", shaped, stat=stat); call tell("shaped")
    call livesteer_bind(field("sized"), "a", sized, stat=stat); call tell("sized")
    call livesteer_bind(field("polymorphic"), "a", owner%mass, stat=stat); call tell("polymorphic")
  end subroutine
end module

program main
  use sections
  implicit none
  real(dp), parameter :: masses(4) = [10, 20, 30, 40]
  real(dp), target :: plain(4), table(3, 4), backwards(8)
  real(dp), allocatable, target :: assigned(:), moved(:), given(:)
  real(dp), pointer :: pointed(:), remapped(:, :), words(:, :), part(:)
  complex(dp), target :: waves(4)
  type(particle), allocatable, target :: p(:), grid(:, :)
  type(particle), target :: longer(5)
  type(lone), target :: lones(4)
  type(model), target :: m
  integer :: i

  plain = masses
  table = -1; table(2, :) = masses
  backwards = -1; backwards(8:2:-2) = masses
  assigned = masses
  given = masses; call move_alloc(given, moved)
  waves = cmplx(-1, masses, dp)
  p = [(particle(-1, -2, masses(i), [-3d0, masses(i)], 10*i, -4), i=1, 4)]
  grid = reshape(p, [1, 4])
  longer = [p(4), p]
  lones%mass = masses
  m%mass = masses; m%fixed = masses; m%particles = p
  allocate (m%other(4), source=masses)
  call livesteer_attach()

  call livesteer_bind(field("plain"), "a", plain, stat=stat); call tell("plain")
  call livesteer_bind(field("row"), "a", table(2, :), stat=stat); call tell("row")
  call livesteer_bind(field("rows"), "a", table(2:2, :), stat=stat); call tell("rows")
  call livesteer_bind(field("backwards"), "a", backwards(8:2:-2), stat=stat); call tell("backwards")
  call livesteer_bind(field("assigned"), "a", assigned, stat=stat); call tell("assigned")
  call livesteer_bind(field("moved"), "a", moved, stat=stat); call tell("moved")
  call livesteer_bind(field("member"), "a", m%mass, stat=stat); call tell("member")
  call livesteer_bind(field("fixed"), "a", m%fixed, stat=stat); call tell("fixed")
  call livesteer_bind(field("other"), "a", m%other, stat=stat); call tell("other")
  call livesteer_bind(field("lone"), "a", lones%mass, stat=stat); call tell("lone")
  pointed(-3:) => table(2, :)
  call livesteer_bind(field("pointed"), "a", pointed, stat=stat); call tell("pointed")
  remapped(1:1, 1:4) => plain
  call livesteer_bind(field("remapped"), "a", remapped, stat=stat); call tell("remapped")
  call c_f_pointer(c_loc(p), words, [storage_size(p)/storage_size(p%mass), size(p)])
  call livesteer_bind(field("words"), "a", words(3, :), stat=stat); call tell("words")
  call through_dummies(table(2, :), plain, m)
  associate (named => table(2, :))
    call livesteer_bind(field("associated"), "a", named, stat=stat); call tell("associated")
  end associate

  call livesteer_bind(field("part_mass"), "a", p%mass, stat=stat); call tell("part_mass")
  call livesteer_bind(field("part_section"), "a", longer(2:)%mass, stat=stat); call tell("part_section")
  call livesteer_bind(field("part_element"), "a", p(:)%velocity(2), stat=stat); call tell("part_element")
  call livesteer_bind(field("part_integer", "int32"), "a", p%kind, stat=stat); call tell("part_integer")
  call livesteer_bind(field("part_grid"), "a", grid(:, :)%mass, stat=stat); call tell("part_grid")
  call livesteer_bind(field("part_nested"), "a", m%particles%mass, stat=stat); call tell("part_nested")
  call livesteer_bind(field("part_imaginary"), "a", waves%im, stat=stat); call tell("part_imaginary")
  part => p%mass
  call livesteer_bind(field("part_pointer"), "a", part, stat=stat); call tell("part_pointer")
  part => longer%mass
  call livesteer_bind(field("part_of_pointer"), "a", part(2:), stat=stat); call tell("part_of_pointer")
  associate (named => p%mass)
    call livesteer_bind(field("part_associated"), "a", named, stat=stat); call tell("part_associated")
  end associate

  call livesteer_apply(1, 1d0, last=.true.)
  call livesteer_publish(1, 1d0)
  call livesteer_close()
end program
