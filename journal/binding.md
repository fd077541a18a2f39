# Solvers that swap their arrays

All of this has been deleted, now that [a changing field is a function](bindings-are-functions.md).

## The problem

After `u = u + dt * f(u)`, the library still held the first array. Queries gave old values under new step numbers, and commands
applied to nothing. A field can now be bound to a function, which is the cure. The hard part is noticing a solver that lacks one.

## Options

- **An array that only we refer to has been dropped.** But `mesh["u"] = np.zeros(...)` is in the manual, and so is a constant made in a set-up function.
- **It was held at one boundary, and not at a later one.** That is safe, and misses the commonest case, where the first step drops it.
- **Remember the caller's variable, and see what it holds now.** That would also catch two arrays that alternate. It needs the caller's frame, which keeps all
  of its locals alive, and on Python 3.11 reading `f_locals` itself keeps a reference to the array.

We took the second, and added the first step: an array also counts as dropped if the solver held it when it bound it, still held it at its last binding,
and the function that bound it is still running. That excuses temporaries, set-up functions, and one variable that is used for each field in turn.
Fetching the array from the object, or binding the field again, ends the watch.

A dropped field gives an error to queries and stock commands, and never ends the run. It can be wrong about a constant whose variable is
deleted after the last binding; the message says to declare that static.

## Arrays that alternate

After `h, h_new = h_new, h` nothing is dropped, so the counts above see nothing. Every other step was answered with the one before,
and the manual only warned of it. That is the commonest pattern in stencil codes, so we went back to the third option.

| Option | Outcome |
|---|---|
| Read the caller's `f_locals` | Still no: before Python 3.13 it keeps every local alive. Ten lines of C read one variable instead |
| Evaluate the binding's expression again, and use the result | Not built. `mesh[name] = q[i]` in a loop would give a wrong array with no error |
| Blame any place that held the array and now holds another | Not built. `old = h` followed by `old = h.copy()` looks just like a swap |
| Blame only places that the binding statement names, or that have the field's name | Chosen |
| See whether the array and a neighbour are written in turns | Chosen as well, since `u[step % 2]` changes no place. It takes up to five steps |

A place is a path from a variable, such as `state.h` or `patches[0].h`, and is followed afresh each time. So nothing of the solver's is kept alive, and
swapping two whole states is seen too. If the function that bound the array has returned, the same names are looked for at the first boundary.
Clients get an error and never the other array, because a name is good evidence and no proof.

The tests hold 30 solvers that must get the error from their first step, seven that must within five steps, and 19 that must raise no alarm.
They pass on Python 3.11, and did on 3.12 and 3.13 when first written.

### What it cost, and what we got wrong

A steady look takes 1.5 µs a field with warm caches, and only at boundaries that use the field. The first binding and the first boundary each take 1 to 7 ms.

The first version let each new binding search again, up to 64 times. Saltmarsh binds five empty gauge columns at each regrid, no place
can hold an empty array, and so every regrid took 10 ms: a mean boundary of 3,000 µs instead of 600. We had landed it before running
`python -m bench boundary`. Now a field has six searches in its life, those in mid-run are short, and the watch ends at the third binding.

Then Saltmarsh with its own memory, which binds only when it is looked at, seemed to swap in between. Reading its arrays to be sure took 72 ms
in 12 s. A watch now outlives the third binding only if a query or a command has met the error. That leaves about 30 ms once, in the first
steps, which is not charged to the budget.

### What is still missed

- A binding is trusted for the step in which it is made. `mesh["h"] = h_new` before a swap is right, and can't be told from `mesh["h"] = h` before one.
- A solver that reuses the named variable, and goes on writing to the array by another name, gets the error for three steps before it is excused.
- A compiled solver shows us neither its variables nor its other array. An array that changes at only every other step may also be a diagnostic,
  so that gives a warning in the status, and replies stay stale.
