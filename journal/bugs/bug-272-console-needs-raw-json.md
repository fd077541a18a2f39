# Bug 272: the console needed `JSON.rawJSON`, which some of the documented browsers lack

State: fixed

A model suspected it while reading the fixes, and another reproduced it. MDN has that function in all browsers only since March 2025. With it taken out of Chromium, a run with a very large domain was never drawn.

**Cause.** Float arrays and numbers beyond 2^53 were written with it, and read with the reviver's source text, which came with it.

**Fix.** Such numbers pass through JSON as strings with a random mark, in every browser.

**Test.** `test_numbers_are_exact_in_browsers_that_give_no_access_to_the_text_of_json`, in `tests/console/test_values.py`, failed before. Firefox and Safari themselves were not run.

**Cost.** One more pass over each message's text, which was not timed.
