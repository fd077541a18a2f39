# Bug 99: Errors said "never applies" of commands that did

State: fixed

Found by a model, testing the clients. After Ctrl-C or a revoked token, `livesteer command` exited with 1 and the
command applied. Thousands of `ticket.wait()` calls at once raised `Overloaded` with no ticket.

The ticket was attached only to `Unavailable`, and the shell caught nothing else.

Every error of `wait` now carries the ticket, and an overload is waited out until the deadline. The shell exits with 3
after any error or signal once it has begun to send, and for `not_applied`, which applies if the run is resumed. A
failure to print doesn't change the status.

Three tests in `tests/cli/test_command_line.py`, of interruptions, of refused waits and of an overload, failed before
and pass now, as do both cases that showed it. A signal that comes just before the command is sent also gives 3, since
the shell can't tell.
