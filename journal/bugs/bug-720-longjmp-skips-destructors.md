# Bug 720: a call that fails in a C++ callback skips its destructors

State: open

Found by a model, testing release cdf9a99a. A handler held a `lock_guard`, and read an argument that the client had left out. The mutex stayed locked, and the solver hung.

**Cause.** An unchecked call leaves its callback by `longjmp`.

**Not fixed,** since it needs new native code, which this round of fixes did not allow. No change in Python can run a destructor: only the compiler's unwinder knows them, and the jump is made in `shim.c`.
Python could only report success in place of the error, and the handler would then go on with a variable that was never filled.
Under `__cplusplus`, the header's macro would throw, and the header would register a function that calls each callback inside `try`.
Until then, C++ code should define `LIVESTEER_CHECK_ERRORS`, and return from the callback itself.

**Test.** An expected failure in `tests/embed/test_destructors.py`.
