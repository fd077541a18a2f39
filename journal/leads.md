# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs.md).

## Admitted before, and not yet tried

- A great overload delays acks.
- Saltmarsh's own links between machines aren't encrypted.
- Solvers with no reduction are overcharged for an agent on their cores, since their slack [can't be read](agent-placement.md).

## The log

[Earlier leads](leads-settled-log.md) are settled.

- Over 2,048 actions' receipts during a gateway's outage may overflow the ring that holds them.
- A resume from a later checkpoint can replace a revised failure's text, and the history can name ranks that the resume lacks.
- One trial of three members printed two tracebacks, which were not kept, and recovered.
- Status twice showed an older budget just after all roles restarted.

## Solvers

- Binding after `apply` may lose confirmed writes, and taking a group back may touch a deleted object's memory.
- The Fortran module fails at start-up under `-fno-realloc-lhs`.
- A float32 clock above 2^19 may run an action a step late.
- With 3,000 meshes on two ranks, the first reply took 12 s.
- The kernel's watch on a static field never forgets how often it was tripped.

## Launchers and clients

- A `netCDF4.Variable` with x first is scattered as a plain array.
- SIGKILL of `run` during a save sends the solver two more SIGTERMs.
- Results can be copied home before the save: by a trap on EXIT under an outer `timeout`, or a trap around `bash inner.sh &`.

## The budget

- At the default budget on four cores, `python -m faults --clusters 1 --rate 100 --seed 822773 singly-log` delayed acks by up to 44 s.
- A gather that the queue refuses is asked again for up to 900 s, whatever its timeout.
- Gathers in a loop beside six loops of queries got 42 to 61 through in 14 s, and 259 under 8e7a9b2, on a loaded machine.
- Checking whether a token is revoked took a third of a saturated gateway's time.
- The table of recovery times hasn't been measured again.

## Never run

etcd 3.5 and 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no etcd, so only `python -m faults` has its members.
