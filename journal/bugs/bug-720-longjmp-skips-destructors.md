# Bug 720: a call that fails in a C++ callback skips its destructors

State: fixed

Found by a model, testing release cdf9a99a. A handler held a `lock_guard`, and read an argument that the client had left out. The mutex stayed locked, and the solver hung.

**Cause.** An unchecked call leaves its callback by `longjmp`.

**Fix.** Each C++ file that includes the header gives the library two functions, for as long as its code is loaded. One calls a callback inside `try`, and the other throws. The library uses them in place of `longjmp`.
Throwing from the header's macros would have missed `livesteer_given`, which fails inside the library. A single registered pair would dangle once a plugin was unloaded, so they form a list.

A callback must not be `noexcept`, or end that exception in `catch (...)`. Code that is built with `-fno-exceptions` has no destructors run, as before.

**Test.** `tests/embed/test_destructors.py`.
