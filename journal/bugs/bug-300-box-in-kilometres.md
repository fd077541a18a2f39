# Bug 300: a box or point in km was taken for metres

State: fixed

Found by a model, testing the clients, with a unyt array.

**Cause.** Units were compared with a parameter's own, and a stock region or point has none.

**Fix.** They are compared with the unit of the object's x and y, by the code that checks a scatter's coordinates. That covers views, commands and gathers.
An object that declares no unit takes any, as a field does. `Region.parse` knows no object, and takes plain numbers.

**Tests.** Two in `tests/client/test_arguments.py`, which their finder saw fail.
