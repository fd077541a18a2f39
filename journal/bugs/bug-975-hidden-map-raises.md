# Bug 975: signing out of a map with gaps raised an error in the page

State: fixed

A model noticed it, testing the console. Release cdf9a99a has the same code.

**How.** While a node was missing, signing out or a revocation left `InvalidStateError` in the browser's log. Nothing that users see was wrong.

**Cause.** The sign-in form hides the map, whose canvas then has no size. Such a canvas can't make the pattern that hatches gaps.

**Fix.** No scene is painted on a canvas with no size.

**Test.** `test_signing_out_of_a_map_with_gaps_raises_no_error`, in `tests/console/test_saltmarsh.py`.

**Cost.** None.
