# Bug 904: on float32, a flooded area depended on brackets

State: fixed

A model found it, testing release cdf9a99a. With a film of 0.001 m on dry land, `where="depth > 0.001"` gave 50,000 m². In brackets, turned round, or as a track, it gave 500,000.

**Cause.** The number was rounded to float32 only in a `where` that a regular expression took for plain.

**Fix.** The rule goes by the values, and not by the text. A number is rounded if all values of what it is compared with are float32: such a field, or what `-`, `abs`, `min`, `max` and `where` choose from those. It is never rounded to 0 or infinity.
Plain float64 everywhere would also be one rule. But then `depth == 0.1` finds nothing, the film counts as flooded, and [bug 76](bug-76-where-misses-float32-no-data.md) returns.

**Test.** `test_a_number_beside_float32_values_is_a_float32_however_that_is_spelled`, in `tests/views/test_mesh_cases.py`. It replaces one that asked for the two answers.

**Cost.** Other spellings change their answer for cells that equal the rounded number. Definitions and tracks that were logged before keep their programs. Arithmetic is still in float64, so `depth - 0.001 > 0` is another question.
