# Bug 52: The last kept step had the wrong time, later edits or stale arrays

State: fixed

Two models found these, one testing queries and one testing with solvers of its own. The project's records admitted the third.

| How it showed | Cause | Fix |
|---|---|---|
| A loop that left between `apply` and `publish` showed step 100 at time 990 | Only `publish` noted the time | `apply` does too. With no time given, it is NaN |
| `edit` after `close()` changed the last step's replies | The last frame named lent arrays, and the editor was gone | [They become private at closing](../memory-edits-keep-the-array.md), so no write of any kind reaches it |
| A solver that binds only while `looking` closed with an old array | Nothing checked the manual's rule | A field that was bound at every such boundary, and not since the last one that wasn't, is refused to queries and to closing's commands |

Bindings that come with a new layout don't count towards that habit. Otherwise a correct solver that binds only after regrids
would be refused. That left a hole, which was [bug 215](bug-215-moving-points-stale-at-close.md).

The tests are in `tests/rank/publishing/test_last_step.py` and `tests/rank/publishing/test_after_the_end.py`, and
`test_no_write_after_closing_reaches_the_last_frame` is in `tests/rank/bindings/test_own_memory.py`. All three scripts pass.
