# Bug 1203: a refusal said that a skipped firing's action would be left out

State: fixed

A model found it, testing [the rule for firings](../firings-and-skips.md), which caused it.

**How.** As the message advised, a resume skipped a firing along with an unrelated command. The alarm fired anew and acted. Release cdf9a99a left the action out, even where it was wanted.

**Cause.** The message told only what a replay does.

**Fix.** It says that a resume tests the alarm anew, and names the alarm's index, whose skip rules the action out. The changelog says so too.

**Test.** `test_each_way_that_the_refusal_offers_for_a_firing_does_what_it_says`, in `tests/past/test_skipped_firings.py`, follows the message's advice in a replay and a resume.

**Cost.** None.
