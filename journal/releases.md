# What each release changed

These lists were in the changelog, which now keeps only what is new and each upgrade step. They describe each release as it was.

## Commit 8e48277

### Fixed

[The journal](bugs/README.md) lists every bug, and [the README](../README.md#known-issues) those that remain.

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

## Changes that needed no step

### 0.3.0

- If a run hangs when only some ranks have answered a query, the kept step answers it. It used to wait for its timeout, and come back incomplete.
- A client that has heard of a restore takes a new name at once, so a failover no longer leaves its next command in doubt.
- `looking or last` keeps the last step, if the solver sets the same layouts and fields whenever it looks. Otherwise it still gets a warning, and no last step. `last or looking` always works.
- A failed call leaves a C++ callback by an exception, so destructors run. A `noexcept` callback is left without them, as before.
- A write keeps a JAX array's sharding and kind of memory. An edit and `close()` no longer change the pages behind a lent or shared array, so it may be registered with MPI or a GPU.
- `Field(components=3)` gives a point set's empty answers their shape.
- SIGTERM to a paused solver that has no handler makes that step the run's last, so the run is `ended` and not `dead`. The BMI runner takes one last step.
- `set_bounds` is ignored for a field with a `valid` mask, and `vouch_for_writes`, which only raised, has gone.
- After a skip, a rejected `cancel`, `forget` or taken name is tried anew. Skips of earlier releases repeat as they ran.
- An alarm that first fires during a resume acts after the commands that are being repeated.
- While a resume caught up, a client with an open subscription could have a command applied before a step that it had seen. It now gets `Resumed`.
- A gather that is put back gives a cell that is no longer hidden the mean of the finest saved cells over it. Such a face or vertex is left alone, which is `partial`.
- A series' CSV heads its own columns `reply step` and `reply time`, if a gauge has one of those names.
- `series(name, attempt=)` reads an abandoned attempt's rows. Lists of alarms and monitors show their reader's own changes while a resume catches up.
- The status has each role's version. It lists a problem if no agent finds the ranks, as in a container with its own `/dev/shm`.
- An expensive query is no longer computed again only because its answer came late, or refused because a burst of quick ones has just passed. Once clients have left a slow gateway, the others get quick answers again after about 3 s, not 10.
- `livesteer run --ranks` keeps Open MPI on its machine inside a scheduler's job. Zeros in `schedstat` no longer hide an agent's work from the budget.
- A forcing waits in the queue like any other command, and a command in a tab whose session has ended is sent before the user's next one.
- The page says when History is cut short, when a resumed run is catching up, and when a record has left out steps. It keeps running forcings on top, and shows what became of an alarm's action.

### 0.2.0

- A reaction's error no longer ends a pause, and `apply` raises it afterwards. A resume or replay calls `on_edit` for a rejected write, as the run did.
- A built-in write to a device first fetches its cells. If it fails, it is put back, and no longer ends the job.
- Cancelling a series that has run out is `rejected`.
- A repeated command may fail on other ranks if the pieces have been dealt otherwise. A failure's outcome has `dealt`.
- A command waits one step if an action has taken its reaction's turns. Unless its `per_step` is over 256, all series share one call of a reaction, with a `set` of parameters if that comes next and the run has never been paused. Its step, which 0.3.0 has replaced, was: Raise `per_step` to spare the wait.
- An outcome of a write by id has `positions`, for up to 16 points.
- The history shows a skipped schedule's action as `skipped`, however old.
- A `duration`'s unit has no "since".
- In a pause, a track is of the paused step.
- Alarms act on a nearly full disk, and a smaller `--store-size` frees space.
- After a restore, records and alarms are those that the checkpoint has.
- A resume first fetches the nodes' last records, which takes about half a second.
- An audit of a changing unstructured mesh is charged to the order that needs it, and no longer stops others.
- A monitor is judged by the budget as it has been set, even in a pause.
- A resume or a replay with `skip` is refused if an alarm's action came after a skipped command, until that firing is named. Its step, which 0.3.0 has replaced, was: Put the firing in `keep` to repeat it. In `skip`, its alarm is now tested anew, and may act again. To rule that out, skip the alarm.
- A dead run's `last_kept` track is marked as lacking the later steps. It needs no `allow_partial`.
- Records and alarms can be read while the log has no quorum, if the gateway hears all ranks.
- A track has its reader's confirmed commands. The ranks keep 32 forgotten tracks.
- An outage loses no records if the solver is resumed or deletes the object meanwhile, as long as the agents run.
- The track files of up to 4,096 checkpoints are kept, within the same 2 GiB.
- BMI: a resume keeps the run's `--updates`, and refuses another number. The status says so while the model refuses a series' values.
- BMI: a `set` calls `set_value` even for an input's present value. A model may round what it is given, by up to 5e-7 of it.
- Contours' levels and new alarms' limits are rounded as a float32 field is, also in `max(depth, 0)`, so a cell that was set to the limit is not beyond it.
- Sums are no longer refused at a step whose ghost flags have been mended.
- `nonfinite` no longer counts a face twice. Contours reach the edges of masked pixels. A nested gather holds every patch over a selected cell.
- A gather of an empty region keeps a vector field's components. Contours take a forgotten track's name.
- A restore names dropped commands over any number of restores.
- `run` exits with 143 if it is ended while starting, keeps a rank's status under MPICH, and with `--restarts` restarts after any positive status without `close()`.
- A frozen gateway that has been replaced no longer keeps its successor out.
- Stored records and tracks have checksums, so damage gives an error or a gap, not a false value. Those that an earlier release stored stay unchecked.
- `tend` no longer ends a run that is off the steering network, while the folder shows its steps.
- If `livesteer run` is killed, its ranks get 60 s to save, not 3.
- `flux` gives a unit for a product of two fields, such as `m3/s` for `depth * u`.
- A shared subscription is charged to the most eager subscriber who can afford it.
- A flood of queries gets as many answers as a load that just fits. Before any are refused, the ranks answer at every fourth step, or up to 0.2 s apart at short steps. Near the budget, replies can take four steps.
- A client that asks for little, or has just come, is served beside a crowd on its own token.
- While an agent is down, ranks pass a large array to each other, so later commands go on.
- One slow call of your own view no longer holds back its quick calls.

### 0.1.0, at commit cdf9a99a

- A resume saves a `skip` only once it comes to the command. Its step, which 0.3.0 has replaced, was: If it stops sooner, give the `skip` again.

### 0.1.0, at commit 8e48277

- A sample on a cell's edge always reads the cell that starts there, so a coarse window may show other cells.
- In a scatter, a cell whose centre is on the edge between two elements always takes the one that starts there.

### 0.1.0, at commit 61162b4

- `status().step_s` is the time between calls of `apply`, also where step numbers skip.
