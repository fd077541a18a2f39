# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs.md).

## Admitted before, and not yet tried

- A job that has been taken over runs on unsteered, and can overwrite the live job's checkpoints.
- A member of an existing etcd that restarts on an old disk loses commands. The log's marks may now catch that.
- A plain copy of a live or crashed log lacks what is in its `-wal` file.
- A gateway on an old disk lists schedules wrongly until the nodes show it up.
- Acks can wait over 30 s at long steps. A large scatter holds up everybody's commands. A great overload delays acks. Full shared memory stops all commands.
- Saltmarsh's own links between machines aren't encrypted.
- Solvers with no reduction are overcharged.

## The log, closing and resumes

- Without shared locks, a gateway that pauses in the last system calls of its own close can delete the next owner's `-wal` file. The marks then refuse the log.
- With three gateways, only the one that is shown a checkpoint from beyond the log distrusts it.
- At a quota lowered to 20 MB, members won back space only once, until all were restarted.
- Several slow downloads of arrays at closing can exceed its 8 s. A full run folder at closing may drop commands that the ranks hold.
- A harmful action that has run can't be skipped or cancelled once a checkpoint holds its schedule.
- `finally: close()` after a wrong start may save an action as `deleted`. So may deleting an absent object in a resume's first step, to a waiting command.
- A gateway that is killed just as a job gets SIGTERM isn't started again, so the last steps aren't saved. Seen once.
- A skipped command keeps its old step, so saved steps need not be sorted. `Repeats.count_at` and `_read_past` seem to assume that they are. So does `faults/checks.py`, which
  therefore raised 39 false alarms in `resumes-stormy --seed 770103`.
- A backlog of large scatters (bug 280) may outlast closing's 8 s.
- Nobody has tried to break the placeholder voter of bug 243.

## The budget

- At the default budget, service took 25 to 30 s to return after storms of network faults, on an overloaded machine. `abacus-timers` never finished there.
- Schedules that apply at the first step seem to skip the check for overload. With jittering ranks and no `agree`, upkeep is 2.8%, where it was 0.3%.
- `tests/overload/test_backlog.py` passes its limit of 2,000 by under 5%, as it did in the release.
- The table of recovery times hasn't been measured again.

## Agents and links

- A rank that opens its own file in shared memory drops the lock by which it is known to live.
- A gather's polygon is matched to patches on the agent's event loop.
- A hung or ended run's last step is lost if shared memory is emptied and its agent then restarts.
- A node that always lags by over 2 s is named as missing when the ranks answer. Links with a round trip of over about 470 ms may never open.
- Gateways log tracebacks from uvloop's TLS on delayed links, with no harm seen.

## Solvers

- Ranks whose clocks differ by part of a step, and that wait for each other outside MPI, might hang while a timed schedule waits.

## Launchers and clients

- After Ctrl-C, the next stage of a script with no trap starts, and runs on if it handles no signal.
- Behind a trap on TERM, a script's `sleep` is killed, which `set -e` would take for a failure.
- `livesteer run --ranks 2` prefers pip's MPICH, so a program built with Open MPI starts as two separate copies.
- A `withdraw()` that times out says both "not known" and "will never apply".
- `ca.pem` doesn't cover a gateway's full name if `init` was given the short one.
- `watch` neither reported a dead rank nor ended, once. `query --out` replaces files unasked. `skipped` may be wrong where step numbers jump.
- Each own command on parameters that some rank lacks sends it all of their values.

## Never run

etcd 3.5 and 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no damaged disks, and no log of five members.
