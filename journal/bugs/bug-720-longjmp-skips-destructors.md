# Bug 720: a call that fails in a C++ callback skips its destructors

State: fixed

Found by a model, testing release cdf9a99a. A handler held a `lock_guard`, and read an argument that the client had left out. The mutex stayed locked, and the solver hung.

**Cause.** An unchecked call leaves its callback by `longjmp`.

**Fix.** Each C++ file that includes the header gives the library two functions, for as long as its code is loaded. One calls a callback inside `try`, and the other throws. The library uses them in place of `longjmp`.
Throwing from the header's macros would have missed `livesteer_given`, which fails inside the library. A single registered pair would dangle once a plugin was unloaded, so they form a list.

**That fix first broke two kinds of callback,** which the released header invited by saying that no exception may leave one. In a `noexcept` handler, a client's missing argument ended the job. One with `catch (...)` went on, and its command was `applied`.
Now the callback has failed once the library has thrown, whatever it returns. While the exception is in flight, the terminate handler leaves by `longjmp`, so a `noexcept` callback has no destructors run, as before. The same goes for code that is built with `-fno-exceptions`. That path leaks the exception, and has been tested only with GCC.

**Test.** `tests/embed/test_destructors.py`.
