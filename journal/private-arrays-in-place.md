# Reading private arrays in place, and why it isn't offered

## The problem

An unchanged solver's queries wait for the end of the step. Most solvers alternate two arrays, so the published one lies still
for that whole step. A prototype swapped such an array's pages for shared ones at the same address, and write-protected them at each
boundary. Its p99 was 9 ms, against 47. As an opt-in line it would have to keep two rules: never give a wrong value, and never end a run.

## The trials

`python -m experiments.guarded.hazards` guards one array of 4.6 MB, and then does one thing that solvers do. The second guard is the
kernel's asynchronous write marks, which need no signal. We lifted them before the array's turn to be written, hoping to save their page faults.

| The solver | `mprotect` and a handler | Write marks |
|---|---|---|
| Writes from one thread, or eight | Safe | Safe |
| Forks, and the child writes | Safe | Safe |
| Had a handler for SIGSEGV before ours | Safe | Safe |
| Receives 1 kB messages into it, by MPI | Safe | Safe |
| Receives a large message into it | **The run ends** | Safe |
| Reads a file into it | **The run ends** | Safe |
| Writes from threads that block signals | **The run ends** | Safe |
| Sets a handler after ours, as `faulthandler.enable()` does | **The run ends** | Safe |
| Had let the kernel take hold of its pages | **A wrong value** | **A wrong value** |
| µs to arm; to disarm; then to fill it, which takes 211 unguarded | 46; 38; 199 | 136; 126; 1,942 |

The wrong value comes from the swap, so no guard cures it. Whoever holds the old pages goes on using them. The trial uses a pipe, since we have no
RDMA card. We expect the same of memory that MPI has registered with one, unless that library notices the new mapping.

Write marks also split the huge pages, and each page still faults after they are lifted. Three fields would take 24% of a 25 ms step.

## The choice

`mprotect` suits a solver only if no system call writes to its arrays, no thread blocks SIGSEGV, no library sets a handler later, and no device
has its pages. Its author can't know that: it depends on the MPI build, a message's size and the machine. So the line isn't offered.

A promise with no guard ("I don't write to a published array until the next boundary") still needs the swap. It wasn't built.

`share` and `writing` have none of these hazards. The array is shared before anybody can hold its pages, and nothing is protected.
They take two lines, and also suit solvers that fill ghosts in place. [Their costs on shared cores](frames-every-step.md#what-is-left) are the agent's.
