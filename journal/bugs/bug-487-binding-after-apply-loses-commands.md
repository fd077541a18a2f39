# Bug 487: a solver that binds a new array only after `apply` loses commands, with no error

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

A model suspected it from reading, and another showed it on one rank, for a solver that swaps two arrays and for one that makes new ones. The manual says to bind before `apply`.

**Cause.** The command writes to the array of the step before. Replies are right, since they come from what is bound at `publish`. The [search for swaps](bug-66-swaps-not-found.md) trusts a binding that is made during a step.

**Weighed, and not built.** A right solver may step in place, and move to another array after `apply`, as in a regrid or a filter. It makes the same calls.

| Refuse a write if the array was bound after the last `apply`, and | Why not |
|---|---|
| Nothing more | That refuses the right solver too |
| Has not changed since | So does this, while its model is at rest, which is when users pour water in. And every such binding would read the array |
| Nothing else refers to it | It misses a swap, and refuses a solver that keeps its state in the mesh, unless fetches count, which a [resume forgets](../handlers-arrays.md#a-rule-with-no-history) |

**Tried.** A prototype refused a write once two steps in a row had left the bound array alone, and had written the one that was then bound, unchanged, after `apply`. That rule spares a solver that steps in place, and one at rest.
It refused the write that was lost. But it also refused a solver that redoes its step from the old array when `apply` returns an effect, and which gets its commands today.
The two make the same calls with the same contents until the command has run, so no refusal can tell them apart.

Only a `failed` outcome after the fact could. It would need a digest, before `apply`, of an array that is not bound yet, and a further agreement among the ranks. That was not built.

**Test.** `tests/core/test_binding_late.py` has a case that is expected to fail, and the solver that redoes its step.
