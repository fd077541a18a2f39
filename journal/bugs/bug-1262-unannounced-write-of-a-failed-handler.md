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

At 5%, each millisecond takes 20 to pay for.

**The copy was then built, and dropped.** Before each of the solver's handlers, the rank kept all of its fields, as `edit` keeps one. The C handler's write was put back.

| A `stop` that writes nothing, on a rank with 256 MB of fields | Without | With the copy |
|---|---|---|
| Time | 2.8 ms | 32 ms |
| Most memory | 296 MB | 556 MB |
| With 128 MB to spare | `applied` | `failed`, for want of memory |

So a job that fills over half of its memory could no longer be saved or stopped, and where memory is overcommitted it would be killed.
Copying only on ranks that have room would make a command's result depend on the number of ranks, so that a resume could differ. The digest was not built: it would leave the write as it is.

**Test.** `test_what_a_failed_handler_in_c_has_written_is_put_back`, in `tests/embed/test_declarations.py`. Its case with no `livesteer_edit` is expected to fail.

**Cost.** None.

**[The checking mode](../checking-mode.md)** copies the fields before each handler, and raises if one was written with no `edit`. An ordinary run is unchanged. See `test_a_handler_in_c_that_writes_with_no_edit`, in `tests/rank/checking/`.
