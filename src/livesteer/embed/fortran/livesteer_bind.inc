! The body of livesteer_bind, for an `array` of any type and rank whose livesteer_type is `code`.
character(*), intent(in) :: object, field
integer, intent(in), optional :: patch
integer, intent(out), optional :: stat
type(c_ptr) :: at(0:4)  ! the first element, and the next along each axis
integer :: i(4), next(4)

at = c_null_ptr
if (size(array) > 0 .and. rank(array) <= 4) then
  i(:rank(array)) = lbound(array)
  next(:rank(array)) = min(lbound(array) + 1, ubound(array))
  select rank (array)
  rank (1)
    at(:1) = [c_loc(array(i(1))), c_loc(array(next(1)))]
  rank (2)
    at(:2) = [c_loc(array(i(1), i(2))), c_loc(array(next(1), i(2))), c_loc(array(i(1), next(2)))]
  rank (3)
    at(:3) = [c_loc(array(i(1), i(2), i(3))), c_loc(array(next(1), i(2), i(3))), &
              c_loc(array(i(1), next(2), i(3))), c_loc(array(i(1), i(2), next(3)))]
  rank (4)
    at(:4) = [c_loc(array(i(1), i(2), i(3), i(4))), c_loc(array(next(1), i(2), i(3), i(4))), &
              c_loc(array(i(1), next(2), i(3), i(4))), c_loc(array(i(1), i(2), next(3), i(4))), &
              c_loc(array(i(1), i(2), i(3), next(4)))]
  end select
end if
call bind_strided(object, field, code, at, shape(array, c_int64_t), patch, stat)
