# Bug 1090: a write to a copy that the solver keeps was `applied`, and lost

State: partly fixed

[A model found it](../contracts-testing.md), testing an earlier release. With `host = np.array(u)` at each step and `lambda: host`, a `set` changed only `host`. That is how a GPU code most easily attaches, and every field was writable unless it said otherwise.

**Cause.** No check can find it. A sound solver that works its field out afresh at each step makes the same calls, with the same bytes.

**Fix.** A field is read-only until its solver asks for writes. The gateway refuses a write before it is logged, and names the cure.

| What asks for writes | Why |
|---|---|
| `writable=True` | It says so. Release cdf9a99a takes it too |
| `low`, `high` or `effects` | They have no meaning but for a client's write. So the tutorial and Saltmarsh needed no change |
| A setter, or a write callback in C, on any rank | The write is handed to the solver's own function |
| A handler's `edit`, for that edit alone | It is the solver's own code that writes |

| Not chosen | Why |
|---|---|
| Seeing at the next step whether the write has lasted | The outcome has been told by then, and a sound solver may overwrite those cells, as at a boundary |
| Trusting an array that stays at one address | `np.copyto(host, device)` keeps its address |
| Trusting a static field, an array from `share` or `empty`, or an object with `on_edit` | Each suits a host's copy just as well |

Writes that are in a log are repeated as they ran, whatever the field now says, so a resume or replay drops none.

**Test.** `tests/rank/objects/test_writable.py`, and the kept copy in `tests/rank/bindings/test_solvers_own_word.py`. `tests/log/test_released.py` repeats old logs' writes to fields that ask for none.

**Cost.** A solver whose clients write to a field that it gives only by its unit must add a word, as about 100 of the project's own files did. No step pays for it.
A solver that asks for writes to a copy still loses them, like one that [binds the wrong array](bug-836-wrong-array-never-found.md). That is an expected failure.

**[The checking mode](../checking-mode.md)** raises if a write to most of a field is gone from the next two steps, and warns for a smaller one. An ordinary run is unchanged. See `test_a_write_to_a_copy_that_the_solver_keeps`, in `tests/rank/checking/`.
