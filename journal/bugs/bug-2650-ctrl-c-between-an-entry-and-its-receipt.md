# Bug 2650: Ctrl-C in `end_step` lost outcomes, doubled a write and spoiled a checkpoint

State: fixed

A model found it by sending SIGINT at random to a solver that caught `KeyboardInterrupt`, under 40 commands a second. If the solver went on, no later command got an outcome, in 4 runs of 4, and in one an `add` applied twice. If it took a checkpoint and left, `attach` refused that checkpoint in 5 runs of 6. The first two were there before the loops moved to C.

**Cause.** Python runs a signal's handler as any function begins. The library assumed that only the solver's own functions raise. So an entry could be counted as applied and get no receipt, and the log saves outcomes only in order. A write could be made before it was on the list of what to take back, or leave that list before it was put back. Receipts left their list before they were in the ring.

**Fix.** An interrupt either leaves the books whole, or ends the attempt.

- Commands that share a vote, which are nearly all in `end_step`, survive one at any point. A write is listed before it is made, and unlisted after it is put back. Receipts leave their list last. An entry, its receipt and its effects move together, in C that runs no Python.
- Any other batch that an exception breaks off ends the attempt, as a divergence does. Later steps and checkpoints raise, and a resume applies its commands once. One that comes within a handler or a write fails that command, as before.

**What failed.** At first only `KeyboardInterrupt` and `SystemExit` ended the attempt. An ordinary exception from a signal's handler, such as a timeout, then still left a command with no receipt, written or not. The third test showed that.

**What was not chosen.** Blocking signals in the main thread fails, since another thread then takes the signal and Python still runs the handler. Swapping the handler takes two system calls for each of three sections of a step, covers only the signals that are named, and would put off a Ctrl-C that is meant to end a pause.

**What is left.** The solver loses the dt and the effects that the broken call would have returned. On several ranks, one that leaves a collective call can't go on in any case.

**Test.** `tests/rank/commands/test_interrupts.py` interrupts a step at each of its calls in turn. Its first test failed before. With the fix, the finder's two scripts passed 4 runs of 4 and 2 of 2.

**Cost.** None for a step with no commands. A command that doesn't pass a rank by makes one more small object there.
