# Bug 1911: a BMI output that grew ended the job

State: fixed

A model found it, testing release 0.3.0. A list of flood times had one entry at the first step, and two later.

**Cause.** It was declared as a number, and reading it raised inside `on_access`.

**Fix.** A scalar that can't be read, for any reason, has the value `None` meanwhile, and the status names it.

**Options.** Declaring it again as an array would happen only when a client looks, and so at other steps in a resume. Declaring every vector as an array would change what earlier logs have set.

**Test.** `test_a_scalar_that_grows_has_no_value_until_it_shrinks_and_the_run_goes_on` and the case `bmi` of `tests/system/test_unchanged_results.py` failed before.

**Cost.** Such a variable is not shown while it has several values.
