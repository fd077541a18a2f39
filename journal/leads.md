# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs.md).

## Admitted before, and not yet tried

- A great overload delays acks.
- Saltmarsh's own links between machines aren't encrypted.
- Solvers with no reduction are overcharged for an agent on their cores, since their slack [can't be read](agent-placement.md).

## The log

- A gateway opens a log that was copied without its `-wal` file and every mark, since that looks like an operator [giving commands up](bug-416-parted-folder-exports-short.md).
- A resume with etcd's quorum frozen gave up after 64 s, against the manual's 60, once. Its first tries at each gateway aren't counted.
- An outcome's `pieces`, `ranks` and `error` aren't revised if its status and step stay.
- A job that has closed, and calls `checkpoint()` only after another has resumed, replaces that one's checkpoint with no error. A model saw it twice.
- Bug 409 may return if a job dies after a checkpoint, and before a moved action's revision is saved.
- Closing with no gateway can't find large arrays if etcd is used with `--data`.
- With three gateways and a frozen agent, one `set` failed with "has not heard from the simulation", once.

## Solvers

- A lent static field's copy may miss a row that is freed and refilled, with no `edit`, between two kept steps. Two models noticed this.
- If `on_edit` raises while a group is taken back, that rank isn't restored and the others are.
- `close()` does nothing in a forked child, even one that runs the whole loop.
- A float32 clock above 2^19 may run an action a step late.
- With 3,000 meshes on two ranks, the first reply took 12 s.
- The kernel's watch on a static field never forgets how often it was tripped.

## Launchers and clients

- The second for which a solver is held comes out of a trap's own grace. `kill $!; sleep 3.7; kill -9 $!` lost a save of 3 s, once.
- Results can be copied home before the save: by a trap on EXIT under an outer `timeout`, or a trap around `bash inner.sh &`.
- `pkill -f solver.py` also matches the launcher, and probably signals the solver twice.
- A pandas Series labelled `y, x` is read as x, y when given as a point.

## The budget

- Gathers in a loop beside six loops of queries got 42 to 61 through in 14 s, and 259 under 8e7a9b2, on a loaded machine.
- Checking whether a token is revoked took a third of a saturated gateway's time.
- With hundreds of starved connections, a dearer query may never be served.
- The table of recovery times hasn't been measured again.

## Never run

etcd 3.5 and 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no etcd, so only `python -m faults` has its members.
