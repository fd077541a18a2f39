# What each earlier release changed

These lists were in the changelog, which now keeps only what is new and each upgrade step. They describe each release as it was.

## Commit 8e48277

### Fixed

[The journal](bugs/README.md) lists every bug, and [the manual](../docs/known-issues.md) those that remain.

- **Lost commands:** a damaged, stale or mislaid etcd disk could replace the sound ones, and five members acked on two disks. A damaged, wiped or rolled-back log went
  unnoticed. Resumes could drop, reorder or revive commands, and failed for good where step numbers skip. Closing gave up early, and lost effects.
- **The solver's data:** queries, edits and commands could overwrite, recycle or revert its memory, or be `applied` to a copy or to the wrong cells. Several valid
  commands ended or hung the run. The Fortran module failed under `-fno-realloc-lhs`.
- **Wrong answers:** replies mixed steps after a missed `publish`, left a node out, or called an object absent while its node was silent. The last step could hold
  a later state. Clients could be shown a step from before their confirmed command, or another run.
- **Clients and files:** scatters ignored labels, polygons were reprojected by their corners, the shell changed what was typed, and truncated or partial files took their
  names. Errors said "never applies" of commands that did. The console showed values under the wrong step, place or unit.
- **Tokens:** a revocation didn't reach a gateway with its own folder. An open console gave its token to whoever took the port.
- **Hangs:** a dead rank's subscription hung the gateway, a scatter between machines stalled commands, and large or slow queries cut nodes off. A hung run's last kept
  step often couldn't be read.
- **Launchers:** Ctrl-C, a full disk or a killed supervisor could kill the solver unsaved. Slurm ended the gateway before the solver had closed.
- **The budget:** slow queries, bursts, schedules, reactions and binding escaped it, pauses were charged to commands, and some clients were starved.

### What the fixes cost

Each bug's page in the journal has the details. Most of these were not timed by themselves. [The journal](bugs/bug-426-standard-load-adds-over-five-percent.md) compares the two releases:
**at 25 ms steps, the standard load can add over 5%, and ordinary replies take nearly twice as long.**

- **Step time:** the library's calls exceed 5% below steps of 0.2 ms, where that was 0.06. An edit of a lent array copies all of it, unless it is static, of 2 MiB or more, and the edit names its rows. Commands need more reductions.
- **Latency:** an ack takes about 0.25 ms longer. Opening a log reads all of it, the run's own etcd opens up to 1 s later, and closing a SQLite one copies it. Closing with no gateway takes 8 s, not 1, and up to 4 s more if it must read the log itself. After a resume, new commands wait until the
  last saved action has run.
- **Signals:** `livesteer run` passes one on 0.1 s later, and 1 s later behind a script's trap. It waits for a rank that outlasts a script's own `timeout`.
- **Protocol:** frames and replies carry a count of published steps, `ordinal`, and the list of objects its step.
- **Availability:** more is refused for the budget's sake. In one trial of overload with faults, 23% of queries were served, against about half before the changes that keep savings for newcomers. Five log members open the log only once four have joined, and with too few sound disks all wait. A schedule waits if the waiting actions and twice the unapplied schedules reach 2,000. A log member that is asked to end while it restarts the log takes up to 8 s more. After four or five slow views of your own, further ones can wait for minutes.
- **Memory and traffic:** 2,048 encrypted connections take a gateway about 100 MB more. A lent static field that is edited often has a third buffer, and a node holds up to 16 MB of commands' arrays. The console's map fetches up to twice as much.

### Upgrade steps that a later release replaced

| Change | What to do |
|---|---|
| A signal reaches your code behind a script or your own `mpiexec`. After SIGTERM, a script with no trap doesn't start its next line | Copy results home in a trap on TERM |
| After SIGTERM, a Python driver with no handler that only waits for its solver doesn't start its next line | If a driver has work to do after its solver, give it a SIGTERM handler that passes the signal on |
| A script that dies of a scheduler's SIGTERM makes `livesteer run` exit with 1, even if its solver then saves | `exec` the solver |
| `examples/steered.sbatch` ends its roles in another way | Make your copies again |
| If objects change between the last `publish` and `close()`, or are bound only while `looking`, clients get an earlier step or an error | End with `apply` and `publish`, and bind before `close()` |
| A handler's `target[field] = new` is copied into the solver's own array if the solver never fetches that field, and fails if that can't be written | Write in place, or give the solver the array too |
| C and Fortran ranks under MPI meet at every step while a timed schedule waits, if they were built with an earlier release | Build them again |
| If `apply` has no time, a timed action on a mesh or points is rejected, unless `publish` is the very next statement | Call `apply(step, time)` in new runs. Keep `apply(step)` to replay or resume one that has had timed actions |
| In C, C++ and Fortran, a field that is bound once and changes at only every other step is refused, where it gave a warning | Bind it at every step, even if it is always the same array |
| A resumed solver that deletes parameters before it has declared them gets `UsageError`, unless their saved values are the defaults. So can one that deletes another object, if the run has replaced it and a command for it waits | Make the one-line change that the message gives for what you mean |
| A field that changes at every second step is refused if its variable holds other values in between | Bind a function |
| A nameless HTTP command that repeats an unanswered one gets 409, once. All get 503 while the gateway can't write to its data folder | Give `client` and `seq` |

## Commit 8e7a9b2

### Better

- **Ordinary codes are served,** as far as [the budget](../docs/performance.md) goes. Where copying a step would cost too much, the ranks answer queries from their live arrays, between steps.
- **[The budget](../docs/concepts/budget.md) can be predicted.** It is one grant with fixed prices. Status and refusals say where the time goes, and what to change.
- **Solvers** in C, C++ and Fortran can be steered. Agents can read arrays in place (`share`, `writing`), and a field can be bound to a function. Points may go without ids, levels may have different ratios, and a default may be infinite.
- **Queries:** `query_all` gives several views from one step. Every kept step has every field, and `last_kept` shows it if the run hangs. A `line` can pass through points (`via`), reductions take conditions (`where`), `area` measures flooded ground, and windows can be 32-bit. Reductions over millions of moving points are answered. A layout of many nodes takes one round, and sends little more than its limit when it is asked again.
- **Commands:** `command_all` applies several at one step, and `schedule` runs one at a step or model time. Outcomes give the model time, and come in about half the time. A command may have several large arrays.
- **Files:** a gather takes several fields, and spreads over all gateways. Meshes and points declare a `crs`, GeoJSON is converted to it, and gathers and windows save as GeoTIFF and NetCDF.
- **The console** draws its map from one step, plots profiles along lines, marks maxima, shows schedules, and saves any answer as CSV or a picture.
- **Links** between machines use mutual TLS, so the run's secret is never sent. Links within a machine use Unix sockets.
- **Operating:** the log is safe on NFS and Lustre. `--nodes-file` reads schedulers' machine files, and hosts match with or without their domain. `livesteer run` passes schedulers' signals on, stays after a crash with `--stay`, and resumes an earlier run with `--run`.
- Saltmarsh has `--in-place`, `--no-bounds` and `--frames shared`, and its `reset` is five times as fast. `python -m bench roofline` sets Livesteer against the machine's limits.

### Fixed

- **Queries:** a great overload left a gateway refusing nearly everything, and delayed acks by seconds. One call of a slow view kept everybody from all answers for many seconds. Queued queries could crowd out a command, or the wait for its outcome. Status counted pieces with a node left out; it now gives `pieces_step`.
- **Objects:** one could read as absent just after it had been deleted and declared again.
- **Console:** it sent `0,5` as 5, an unfinished polygon as the whole domain, and a double click twice. It forgot the region when the command changed, and dropped commands during an outage.
- **Exports and regions:** yt and VTK counted covered cells, hung on deep levels or refused a field named `level`. Crossed rings selected wrong cells, and an empty polygon or a region named `100` was refused.
- **Gathers and scatters:** a fifth field or an overwritten frame failed a gather. A north-up raster was written upside down, and a scatter to points stopped at 32,000.
- **Commands:** an applied one could be recorded as `deleted`, and the reverse after a resume. A write could end a solver that traps floating-point errors, and missed the periodic ghosts of points. A skipped command needed its array, and held new ones back.
- **Ranks:** one was invisible under `ulimit -v`, or for good if shared memory was full when it attached. A forked child shared its parent's lent arrays.
- **Fronts:** clients that read nothing, or didn't finish their requests, could take a gateway to gigabytes. A WebSocket subscription could end silently.
- **Lost commands:** acks went on after a backup was copied over the log, or after a ticket had proved a rollback. A busy gateway could miss the close. A job that had been taken over still applied commands.
- **etcd:** large commands could not be read from 3.4.16, members never restarted at their quota, one that rejoined a long log could stall for 6 s, and refused certificates were reported as a lost quorum. A certificate with a CommonName now works under authentication, with the `etcd` extra.
- **Commands:** clients that pipeline were refused, and then slowed, after a station fell silent. Naming a log that didn't exist left an empty file.
- **Resuming:** forgetting `--resume` once blocked the next resume.

### Upgrade steps that a later release replaced

| Change | What to do |
|---|---|
| A gateway takes 2,048 connections, not 8,192 | Add gateways |
| A field whose array the solver has dropped or swapped gives an error, where it gave old values | Bind a function or each new array, or declare it `static` |

## Commit 61162b4

### Better

- Gateways refuse overload as it arrives, by each client's sustained demand, and let commands into the log only as fast as they apply.
- Clients leave a quiet gateway after 0.2 s if another is fit, and go back later. The first query after a calm waits for a fresh step.
- Short steps cost less, and where their upkeep is dear, queries get less of the budget. In a solver that has imported Numba, so do frames and writes to meshes.
- A large gather of a run with slow steps needs no more memory. Others start once agents have allocated the buffers that ranks
  will use meanwhile.
- Queries that waited for a lost node don't hold new ones up, and a flood doesn't pile up behind a slow link.
- `livesteer command` returns once its step can be queried, unless given `--no-wait`.
- New: `Steering.looking`, `on_edit`, `react(..., per_step=)`, a communicator's `overlaps`, each kind of work's share in
  `livesteer status --nodes`, and `bench stage`.

### Fixed

- **Lost data:** `--dir` could delete a folder named `processes`, and `history --export` could overwrite any file. Checkpoints lost
  parameters that had not been declared again. A mistyped option spoilt every later `--resume`.
- **Ended runs:** setting a region parameter, NumPy values in declarations, and an `np.int32` step could each end the simulation. MPI could
  write to freed memory after an exception. `sys.exit` in a view ended an agent.
- **Wrong commands:** `--flag false` sent true. Over WebSocket, a `region` beside `args` was dropped. Integers beyond 2^53 were rounded.
  An HTTP retry with its keys in another order was refused though it had been logged.
- **Wrong answers:** a window on an old handle of a recreated mesh; fields that share memory, after an edit; bounds with two columns; masked
  results; point fields named `id`, `position` or `rank`; a gap's region; parameters' types after a resume.
- **Waits:** commands behind a silent agent, queries behind a stalled link, and modest clients behind a runaway. Queries could name a lost
  node as missing without waiting for its return.
- **Files:** a gather ended by SIGTERM left half a store, and a cancelled Slurm job its shared memory. A field with a slash in its name
  exported to VTKHDF unreadably.
- **Console:** a second mesh with the same field got no plot, cleared text was sent as its default, and blown-up fields drew in one colour.

### Upgrade steps that a later release replaced

| Change | What to do |
|---|---|
| While the budget is short, kept steps leave out costly fields that nobody has read for ten minutes. A run that hangs or dies then can't show those | Raise the budget, or read them now and then |
