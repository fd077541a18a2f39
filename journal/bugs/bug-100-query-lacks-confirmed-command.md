# Bug 100: A shell or HTTP query went back to before its confirmed command

State: fixed

Found by a model, testing the clients. A command was "applied at step 107". The solver then paused to write output, and
the next query showed step 2, with no warning.

A stalled run answers a new client from its last kept step, and only the Python client said what it had seen.

A gateway now adds every saved outcome to what each query and gather has seen, so such a step needs `last_kept`. It uses
the log's count and not its own answers, since the shell's next call may go to another gateway, or to one that has
restarted. It also remembers what each HTTP and WebSocket connection has been shown, so steps don't go back there.

A resumed run repeats steps that lacked those commands. Holding everybody back until it has caught up would hide it for
hours, so there the bound is what that attempt has applied. A connection that was itself told an outcome still waits for
it.

A test in `tests/client/test_what_is_true.py` and one in `tests/front/test_plain_clients.py` failed before and pass now,
as do both cases that showed it. The cost: looking at a hung run more often needs `last_kept`, and a gather can't share
a held step from before the last command.
