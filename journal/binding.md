# Solvers that swap their arrays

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
deleted after the last binding; the message says to declare that static. Arrays that alternate, and memory that NumPy doesn't own, are not noticed.
