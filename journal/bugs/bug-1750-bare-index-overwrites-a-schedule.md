# Bug 1750: a command that was based on a bare index overwrote another user's scheduled write

State: fixed

The known issues admitted it, and a model showed it on real processes in 3 runs of 3. `based_on=reply.index` passed where `based_on=reply` raised `Conflict`, if the connection had since had a later reply, or none.

**Cause.** A schedule's action has no entry, so replies from before and after it have one index. The gateway took the newest step that the sender had seen, which is the most hopeful reading.

**Fix.** A bare index counts at the step of its own entry, which is the earliest that its reply could have. If that outcome is not saved yet, it is the step at which the entry was logged. If the gateway has neither in memory, the basis is older than everything. HTTP takes `INDEX@STEP` now, as the shell did.

[The first design](../conflicts.md#what-acts-later) had turned this down, since a fresh look can have the same index, so that the manual's loop would never end. These were the ways round that:

| Option | Why not, or what it gave |
|---|---|
| Make `reply.index` a subclass of `int` that carries its step | It helps neither the shell nor HTTP, nor an index that has been saved. Not built |
| Refuse an ambiguous index as a `BadRequest` at once | A program that expects `Conflict` would end at its first real one. Not built |
| `Conflict`, and `BadRequest` if the client's very next command is refused in the same words | The loop ends, with the cure in the message. The log already keeps each client's refusals. **Chosen** |

Over HTTP each `Idempotency-Key` is a client of its own, so such a loop gets 409 each time, with the cure in its message.

**Test.** `test_a_bare_index_counts_at_the_step_of_its_command` in `tests/races/test_several_users.py` failed in all four cases.

**Cost.** A bare index conflicts more often, until somebody logs another command. HTTP programs that gave the step only as `seen` must add it to `based_on`.
