# Bug 210: `h, dye = set_up()` was taken for a swap

State: fixed

Found by a model, testing the library inside solvers. A field at rest refused queries and commands for good, though nothing was swapped.
Another model met it with `dust["mass"], dust["charge"] = self.mass, self.charge = ...`.

Once the binding function had returned, every name that any calling statement assigned was taken for the array's new home. That guess is
gone, but for the one name in `mesh["h"] = h = new()`. A variable that only has the array's old name still counts, since the first step
may have swapped it. It is now excused once a step has left it alone, and at once if the array lies under the field's own name.
The variable of a set-up loop that has ended no longer counts, so the time loop may use it again.

`test_a_function_may_bind_two_arrays_and_return_them` in `tests/found/test_search_for_swaps.py` failed before, and `tests/core/test_swaps.py`
has the other forms. **Cost.** An unrelated array under the old name still gives the error at the first two boundaries. A swap that
has only other names is found by contents, within five steps.
