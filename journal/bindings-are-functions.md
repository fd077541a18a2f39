# A changing field is a function

## The problem

A field could be bound to a bare array. If the solver then moved to another, replies were stale and commands were lost.
A solver that swapped two arrays got 62 wrong replies of 100, and one that bound after `apply` lost five commands of five. Status listed no problem for either.

We had tried to [notice such solvers](binding.md), by reading their frames, bytecode and reference counts, and to [guess what a handler's assignment meant](handlers-arrays.md).
That took about 1,750 lines and left twelve bugs open: 64, 66, 213, 459, 464, 487 and 522 gave wrong results, 68, 212, 287 and 516 refused correct solvers, and 521 broke the budget.
Several were proved to have no cure, because a right solver and a wrong one make the same calls and leave the same bytes.

## The rule

The solver says where a field is now. A field that changes is a function. A handler writes through `edit`. The binding code is now about 430 lines.

| Option | Outcome |
|---|---|
| A bare array lasts for one boundary | A solver that binds before its swap gave 30 wrong replies of 30 |
| Let arrays from `share` and `empty` stay bare, since we hand them out | Not safe. After `u = u + 1` or a swap of two shared arrays, the library is told nothing. Only a solver that calls `release` would be caught |
| Call the function when it is bound, to report a wrong type at that line | Solvers bind before they allocate, so it is checked at the first kept step instead |
| Let a handler bind a function | `target["u"] = lambda: new` is the cure that the error suggests elsewhere, and would lose the command just as before. It raises too, unless the field has no binding yet |
| Let a handler write to `target["u"]` | We could tell that it had written only by reading the whole field twice for each command, which was bug 521. It is read-only there, and the error names `edit` |
| Static fields stay bare | Kept. `static=True` is the solver's statement, and [it is audited](audits.md) |
| Make positions a function too | Not needed. `set_rows` copies them, so nothing refers to the solver's memory. Ids are [audited](audits.md#ids) |

**The cost is real:** every correct solver must change, by one word for each field. The tutorial did.

## When a function is asked

Only when a query, a frame or a command needs that field. The answer is kept while the library has control, and dropped whenever the solver's code runs: at the end of `apply` or `publish`, and around a handler,
a reaction or `on_edit`. Outside those spans nothing is kept and the function is simply asked again, so a missing `with bindings:` costs time and never a right answer.
Asking and checking a stack takes 0.7 µs with warm caches. A boundary with nothing due tests one empty list, and runs no Python for any object; the old watches took 45 to 57 µs there.

A write asks more often than a read. `lambda: np.array(u)` is found by asking twice and comparing addresses, before any rank writes.
`lambda: np.multiply(u, 2, out=shown)` gives the same address each time, and shows only by undoing a write. So the edited rows are digested before and after, until one write has lasted. A batch of twenty writes asks three times in all.
We thought of writing a marker into one cell instead, which needs no digest. A function that also fills ghosts would have spread the marker into the solver's state.

With JAX 0.10.2, binding `np.array(u)` now raises, and `set` through `lambda: np.array(u)` or `lambda: np.asarray(u)` is `rejected`. It used to be `applied` and lost.

## Functions made in a loop

`for name in q: mesh[name] = lambda: q[name]` gives every field the last array. Two functions with one body, the same variables and the same defaults can only return the same thing, so the second is refused, on any object of the rank.
Our first version refused too much. Three of our own test solvers bind one array to two fields with `lambda array=array: array`, which reads no outer variable and so can't be misled; those are now let through.
So is any later binding of a field, since a solver may hand its arrays round between fields.

## Units

An array that carries a unit must be in the declared one. Only spellings are compared, ignoring powers' signs and spaces around operators, since ranks should not need a library of units.
`meter` for `m` is refused, with the cure. Converting would make a copy, which commands can't write to.

## What no rule closes

A function can lie. `lambda: spare` returns a real array of the right shape, and so does `lambda: host` for a copy that the solver refreshes at each step and never reads back. Both make the same calls as an honest solver.
