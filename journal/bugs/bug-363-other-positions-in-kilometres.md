# Bug 363: more positions in kilometres were taken for metres

State: fixed

Found by a model, testing the fix of [bug 300](bug-300-box-in-kilometres.md). A quantity lost its unit as a line's `via`, a window's `offset`, or a box for a parameters object. A Shapely point raised `AttributeError`.

**Cause.** Only arguments of type point and region were checked, and against the object's unit, which a parameters object lacks. Anything with `coords` was taken for a `DataArray`.

**Fix.** `via` and `offset` are checked as positions. On a parameters object a box or point must be in the parameter's own unit, and a quantity is refused if there is none. A Shapely point gets `BadRequest`.

**What stays.** A mesh that declares no unit takes any, as a field does, since coordinates from ordinary files carry one.

**Cost.** For a parameter with no unit, a box in metres must now be plain numbers.

**Test.** `tests/client/test_positions_with_units.py`, which its finder saw fail.
