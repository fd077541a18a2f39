# Bug 1262: a failed C handler's write stayed, and `changed` was empty

State: partly fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A handler wrote straight to a bound field, as both examples did, and failed on another rank.

**Cause.** Only what is named to `edit` is [put back](bug-71-failed-group-half-applied.md). The manual asked that of Python handlers, but the header asked for `livesteer_edit` only before a static field.

**Fix.** The header, the manual and both examples now call for it in every handler that writes. The library is unchanged, so the finder's script still shows the bug.

**What is left.** A store from C makes no call. So the library can learn of it only from a copy or a digest that it took before the handler, when it can't know that the command will fail, or which fields it will write.
Each of the solver's commands would pay that for all of the rank's fields, even a `save` or a `stop`. For 256 MB, these took:

| Before each handler | Time | Memory | What it gives |
|---|---|---|---|
| A copy | 24 ms | Doubled, which can end a job that fills its node | The write is put back |
| A digest | 28 ms | None | `changed` is true, and the write stays |

Only those two steps were timed, and neither was built in. At 5%, each millisecond takes 20 to pay for.

**Test.** `test_what_a_failed_handler_in_c_has_written_is_put_back`, in `tests/embed/test_declarations.py`. Its case with no `livesteer_edit` is expected to fail.

**Cost.** None.
