# Laying the tests out by subject

**Problem.** `tests/found` had a file for each symptom, and `tests/core` had whatever needed no processes. Nobody who changed
`rank/commands/undo.py` could tell which tests to run. About a hundred solvers were strings, which the linter never read.

**Options.** Every case that was found with real processes could have become a script for the simulator. That would run faster, but
most depend on what the simulator replaces: signals, MPI, files, etcd, compilers and earlier releases. A rewritten case can't easily be
shown to be as strict, either. So the cases still run real processes, and [tests/README.md](../tests/README.md) gives the layout.

**Checks.** The move kept all 6,867 collected cases, with the same names, parameters, marks and pace. When files were then joined, the
cases and the assertions' syntax trees were compared before and after. Two tests had the same name, so a plain join would have lost one.

**What stays a string.** A few lines of declarations with no logic are a test's data. Hooks that patch one function of a role,
and scripts that a browser evaluates, are still beside their tests.

**What went wrong.** One fault test failed because the checkout was rebased while it ran, so its gateway imported modules of two
commits. Another found the repository by splitting its own path at `/tests/`, which fails if a folder above has that name. `ROOT` is now defined once.
