# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs.md).

## Admitted before, and not yet tried

- A great overload delays acks.
- Saltmarsh's own links between machines aren't encrypted.
- Solvers with no reduction are overcharged for an agent on their cores, since their slack [can't be read](agent-placement.md).

## The budget

- The table of recovery times hasn't been measured again.

## Agents and links

- A rank that opens its own file in shared memory drops the lock by which it is known to live.
- A gather's polygon is matched to patches on the agent's event loop.
- A hung or ended run's last step is lost if shared memory is emptied and its agent then restarts.
- A node that always lags by over 2 s is named as missing when the ranks answer. Links with a round trip of over about 470 ms may never open.
- Gateways log tracebacks from uvloop's TLS on delayed links, with no harm seen.

## Launchers and clients

- After Ctrl-C, the next stage of a script with no trap starts, and runs on if it handles no signal.
- Behind a trap on TERM, a script's `sleep` is killed, which `set -e` would take for a failure.
- `livesteer run --ranks 2` prefers pip's MPICH, so a program built with Open MPI starts as two separate copies.
- A `withdraw()` that times out says both "not known" and "will never apply".
- `ca.pem` doesn't cover a gateway's full name if `init` was given the short one.
- `watch` neither reported a dead rank nor ended, once. `query --out` replaces files unasked. `skipped` may be wrong where step numbers jump.

## Never run

etcd 3.5 and 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no etcd, so only `python -m faults` has its members.
