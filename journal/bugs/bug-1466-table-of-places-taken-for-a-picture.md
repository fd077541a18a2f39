# Bug 1466: a table of x, y and a value was scattered as a picture

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A pandas table from an XYZ file, or from `to_dataframe()`, was stretched over the mesh. Its coordinates became terrain, and the outcome was `applied`.

**Cause.** A table was refused only if its labels were numbers.

**Fix.** It is taken as a picture only if all its labels just count its rows and columns. The refusal gives the call that makes a Dataset of it.

**Test.** `test_a_table_of_places_is_no_picture`, in `tests/client/test_nothing_dropped.py`, failed before. The finder's script passes.

**Cost.** A picture whose columns have names, such as `V1`, needs `.values`.
