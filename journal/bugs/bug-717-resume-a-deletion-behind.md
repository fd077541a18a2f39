# Bug 717: a resume between two cycles wrote to the wrong object

State: partly fixed

Found by a model, testing release cdf9a99a. Each cycle declared an object, stepped, saved and deleted it. After a resume, the last cycle's action ran on the next cycle's object, and that one's own ended as `deleted`.

**Cause.** The resumed solver never repeats the `delete` that followed its checkpoint. Its calls are then just those of a solver that goes on with the checkpoint's object.

**Fix.** A repeated command for the later object already stopped the attempt. Now a repeated schedule does too, and the message gives the cure.

**Test.** `tests/races/test_history.py`.

**Cost.** None.

**What is left.** If nothing in the log names the later object, nothing shows the mistake. That is an expected failure in the same file. A cure needs deletions in the log, and has not been tried.
