# Bug 61: After one failed reaction, no command got an outcome

State: fixed

A model found it with a C solver that notes a failed regrid and goes on. The error left the batch between counting an entry and writing its receipt,
and no receipt passes a gap. By reading, another model saw that `checkpoint()` also refused from then on. `sys.exit(0)` in a handler left the same gap.

The error is now held until the batch has its receipts, and the command is `failed`. After a batch with reactions the ranks compare, so `apply` raises on
all of them or on none, and the next one returns the effects on all.

Holding it could turn a crash into a hang: a reaction may fail on one rank while the others wait inside its collective. So a rank that holds an error ends its
process after 60 s, with the traceback. The price is that a solver can't survive such an error if the rest of the batch takes longer than that.

`test_a_failed_reaction_is_raised_on_all_ranks_and_commands_go_on`, which takes a checkpoint straight after the error, and
`test_a_command_whose_handler_exits_has_an_outcome` fail on the old code. `tests/rank/log/test_mpi_endings.py` has the hang, under MPI. The script passes.
A batch with reactions costs one more reduction.
