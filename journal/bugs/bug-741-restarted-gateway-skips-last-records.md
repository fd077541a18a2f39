# Bug 741: a restarted gateway never fetched the last recorded steps

State: fixed

A model found it, testing release cdf9a99a.

**How.** The gateway was down while the ranks died. It came back, never asked the nodes for 20 steps, and the resume wiped them. An alarm that had been passed there never fired.

**Cause.** The wish to ask was kept as a turn's number, worked out before the store had opened. The store was then already past it.

**Fix.** The collector keeps a doubt, with no number. Only a recall that brings nothing, or a turn that comes unasked, ends it.

**Test.** `test_a_resume_takes_the_last_steps_whichever_part_is_late[store]`, in `tests/past/test_keeping.py`.

**Cost.** None.
