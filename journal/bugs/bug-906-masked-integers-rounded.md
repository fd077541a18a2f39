# Bug 906: 64-bit integers were rounded if their field had `valid`, and in `totals`

State: fixed

A model found it, testing release cdf9a99a. Labels above 2^53 came back as other numbers, and putting a gather back changed all 32.

**Cause.** A masked field is read by a program, which gives float64 so that it can mark blanks. `totals` has one column of floats, so that an empty district can be NaN.

**Fix.** Maxima, minima and plain sums already read the array where it lies, and now report it exactly. A probe of one point gives an integer. Samples, gathers and totals that would round a value are refused, with the cure.
Carrying a mask beside integers would serve those too, but would change the type and the stored form of every masked gather for the sake of a rare field.

**Tests.** `test_masked_integers_are_exact_or_refused`, in `tests/views/grids/test_nests.py`, and `test_a_whole_number_is_never_rounded`, in `tests/views/test_totals.py`.

**Cost.** One more pass over the samples of masked 64-bit fields, and the refusals.
