# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs.md).

## Admitted before, and not yet tried

- A great overload delays acks.
- Saltmarsh's own links between machines aren't encrypted.
- Solvers with no reduction are overcharged for an agent on their cores, since their slack [can't be read](agent-placement.md).

## The log

- A gateway opens a log that was copied without its `-wal` file and every mark, since that looks like an operator [giving commands up](bug-416-parted-folder-exports-short.md).

## The budget

- The table of recovery times hasn't been measured again.

## Never run

etcd 3.5 and 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no etcd, so only `python -m faults` has its members.
