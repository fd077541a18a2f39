# Bug 957: contours of a forgotten track named `2050` traced that number

State: fixed

A model found it. Release cdf9a99a has it too. The shell and HTTP gave the whole domain, with no error.

**Cause.** They looked only among the tracks in force, and took any other text for an expression.

**Fix.** Text that names no field is looked for among forgotten tracks too.

**Test.** `test_a_forgotten_tracks_name_is_not_taken_for_an_expression`, in `tests/front/test_gis.py`.

**Cost.** Contours of an expression first list the orders.
