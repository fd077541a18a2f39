# Bug 2284: a client's daemon threads printed errors as it exited

State: fixed

A model found it, testing the fix of [bug 1923](bug-1923-client-crashes-at-exit.md), before any release had it. A script that polled from three daemon threads printed tracebacks in 9 of 25 exits. Release 0.3.0 printed none in 25.

**Cause.** Holding the loop marked the connection as closed, so those threads' next calls raised.

**Fix.** Only the thread that is ending the process is refused, so that its destructors can't hang. The others wait until the process has gone.

**Test.** `test_after_exit_handlers_a_destructor_is_refused_and_a_daemon_thread_just_waits` failed before.

**Cost.** One comparison in each call.
