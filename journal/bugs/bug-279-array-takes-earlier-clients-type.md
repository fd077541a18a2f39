# Bug 279: an array parameter with no default took the type that an earlier client had sent

State: fixed

Found by a model, testing the fix of bug 245. The fix of bug 78 caused both. After a uint8 mask, `[50.0, 200.0]` arrived as uint8, and twice 200 was 144.

**Cause.** A `set` converted to the type of the array that it replaced, whoever had put that there. Bug 245's fix only widened floats.

**Fix.** A parameters object notes which of its arrays with no default have a type that the solver chose, by assigning an array of
another type than was there. Only those are converted to. Any other array arrives as it was sent, as in the release, and floats are no longer widened.
The names are saved beside the values, under `#typed`, so a resume and a rank that declares the object later convert alike.
An earlier release's checkpoint has none, so arrays then arrive as sent, as they did in that run.

**Tests.** `tests/rank/objects/test_array_parameter_types.py`, and `tests/rank/objects/test_array_parameter_types.py`, which also resumes.

**Cost.** One more entry in a checkpoint's values. A handler is the solver's code, so one that stores a client's array as it came chooses that type.
