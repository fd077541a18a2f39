# Bug 56: Parameters differed between ranks that declared them at different steps

State: fixed

Two models found it, testing commands and solvers. `set(inflow=400)` applied on rank 0, and rank 1 later declared the object and ran with 120 for good.
A rank without a command's object dropped the command.

The reduction that shows an object to exist now also shows whether it is a parameters object that some rank lacks. If so, the first holder
broadcasts what each of its commands has set, stock or not. The others keep that, and start from it when they declare the object.

I considered handing the values over when the ranks next compare declarations. The late rank would compute with defaults until then, for a number
of steps that depends on the ballot, so a replay could differ.

What the solver itself assigns, also in another object's handler, is not passed on: it must assign on every rank, the late one too.

`test_a_rank_that_declares_parameters_late_starts_from_what_commands_have_set` fails on the old code, and both scripts pass. Each command
for such an object costs a reduction and a broadcast.
