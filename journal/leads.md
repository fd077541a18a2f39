# Leads

Models that tested or mended the code noticed these and didn't follow them up. None has a test, and most come from reading. A lead that repeats gets a number in [the list of bugs](bugs/README.md).

## Admitted before, and not yet tried

- A great overload delays acks.
- Solvers with no reduction are overcharged for an agent on their cores, since their slack [can't be read](agent-placement.md).

## The log

[Earlier leads](leads-settled-log.md) are settled.

- Three gateways that admit schedules at once have a margin of only 48 in the ring of actions' receipts.
- An earlier release's log is refused if `sqlite3` folded its `-wal` file after a crash. The error gives the way out.
- A live copy of a member's folder may hold a pair's note that is newer than its journal. The pair would then wait for the third.
- An agent that gets SIGTERM after the ranks have closed loses its node's last step, and the gap then blames its link. Seen once.
- A resume from a later checkpoint can replace a revised failure's text, and the history can name ranks that the resume lacks.
- One trial of three members printed two tracebacks, which were not kept, and recovered.

## Solvers

[Earlier leads](leads-settled-solvers.md) are settled.

- After a cyclic solver's resume, an old handle may reach the next cycle's object.
- In C, `livesteer_set` refuses a fraction for an `int`, where Python widens it.
- With 3,000 meshes on two ranks, the first reply took 12 s.

## Launchers and clients

[Earlier leads](leads-settled-launch.md) are settled.

- The gather route refuses a bare `?last_kept`, which views accept. `last_kept=1` works.
- `solver | gzip` may lose the end of its output after SIGTERM.
- SIGKILL of `run` during a save sends the solver two more SIGTERMs.
- Results can be copied home before the save: by a trap on EXIT under an outer `timeout`, or a trap around `bash inner.sh &`.

## The budget

Earlier leads on [the budget](leads-settled-budget.md) and on [upkeep](leads-settled-upkeep.md) were followed up.

- At the default budget on four cores, `python -m faults --clusters 1 --rate 100 --seed 822773 singly-log` delayed acks by up to 44 s.
- With spare cores a looping slow view is never held back, and stock queries waited up to 4 s beside it.
- On a nested mesh, a slow derived field stopped all stock queries for 30 s or more. With 10 ms for each call on 512 patches, another user waited 0.07 s at most on frames, and 0.48 s at the boundary.
- Beside a load that uses the whole budget, a solver with its own arrays gave a gather of 154 MB its first chunk in 1.4 s, and gave the next two none in 40 s each. By reading, the first copy was still being paid for at the floor of the background rate. With lent arrays on shared cores, a first chunk took 5.7 s at steps of 1 s.
- Gathers in a loop beside six loops of queries got 42 to 61 through in 14 s, and 259 under 8e7a9b2, on a loaded machine.
- Checking whether a token is revoked took a third of a saturated gateway's time.
- In `abacus-timers` at 5%, agents are charged about 2 points [for five queries a second](bugs/bug-1330-one-of-a-crowd-sees-few-steps.md).
- The table of recovery times hasn't been measured again.

## Seen once, or only read

- A Dataset with `crs="unknown"` is refused.
- On uneven ranks, a lone 4 by 4 track on a still unstructured mesh was stopped as too dear.
- A snapshot that keeps inode numbers is noticed [only by the witness](witness.md), and a copy of a copy may be compared with the wrong original.
- `overload/test_overload.py::test_a_runaway_client_starves_nobody` failed once in a full run on a crowded machine, where a patient client was refused. With three copies on four cores it failed 1 of 12 times, and 2 of 12 at f1502234. Alone on four cores it passed 4 of 4 on each. [Bug 2909](bugs/bug-2909-newcomers-beside-a-runaway-are-refused.md) is the likely cause.

## Left by the testers of 0.3.0 and of its fixes

Each was seen once or found by reading, and has no script.

- The light client can't export a gather of an unstructured mesh, and its `branch` raises `ModuleNotFoundError`.
- `edges()` raises `ValueError` for a gather of points or of an unstructured mesh.
- Agents log `FrameLost` tracebacks in `by_nodes` gathers under faults.
- A write with `precedes` may be rejected when the schedule that it names was itself rejected. Forty tries never reached that.
- TELEMAC's heading `Q(1)` in a forcing file may be taken to state the unit "1", and be refused.
- Skipping a schedule that is still waiting makes a branch pass over later checkpoints.
- `kept(record, at_step=)` inside a gap gave a map that was 1,100 steps older, with no error. The manual allows that.
- After a restore from a backup with gaps, an alarm claimed 883 missed steps. Two tries didn't repeat it.
- A client remembers a cancelled `add` with no limit in time.
- An edge from -180 to 179.99999999999994 is refused on an object near that seam, which 0.3.0 did not do.
- The fix of [fields that fill one buffer](bugs/bug-1714-fields-that-fill-one-buffer.md) has no rule for old logs, so a `where` on such fields could replay differently.
- A branch's rank that has no agent or shared memory should stall the branch, with only a warning.
- Agents read waiting maps in their event loop, so a run's folder that hangs may stop them.
- A start that was delayed by 2 ms made a client change gateway in the simulator, which looks like [bug 911](bugs/bug-911-needless-moves-when-all-are-slow.md).
- Under faults, two alarms' actions came 148 and 170 steps late. Those runs were not traced. In the simulator, under a cadence of 30, an action waits for a lost agent or lone gateway, and comes within 12 steps of its return, or 29 of a gateway's restart.
- The guard against an `on_access` that undoes writes asks a C solver's binders before that hook, so pointers that they cache may be stale after a handler's regrid.
- If the solver wholly discards a change that it was handed, that step still shows it, as in 0.3.0.
- An agent whose disk takes over 2 s at its start may give up the rows that wait there.
- `adopt` discards the witness's evidence with no word, and a restore that reaches no old folder ignores the witness.
- A gather over HTTP may get 429 where it used to join a pinned step.
- A BMI branch declares its variables anew from the checkpoint. A scalar became an array, and an input that could not be read for a while ended a branch.
- Forty means of a region in VTKHDF files differed from `mean(region)`, probably because a gather gives whole patches.
- `run.save()` only times out if a BMI model can't be pickled.
- Reading a PyTorch tensor takes 7 µs, where it took 1.6.

## Never run

etcd 3.6, real NFS, Slurm on several machines, Firefox and Safari. The simulator has no etcd, so only `python -m faults` has its members.

## Shown once, with no bug page or test yet

- A gateway that was stopped again and again logged one `RuntimeError` in `LogServer.serve`. The resume succeeded.

## From the speed work

- On 240 machines the run rested in a seventh of its steps at a status of 3.7%, and frames were still charged after a gather. See [that run](quarter-after-the-speed-work.md#what-stands-in-the-way).
- `test_closing_takes_a_large_array_from_a_frozen_gateways_folder` failed once at a load of 60 on 32 cores, with three acked commands unapplied. Closing has had longer to read the log since, but the cause was not shown.
- One large write took three ranks 10 to 29 ms, where 0.3.0 took 3 to 4. It was seen in two runs, and not traced.
- Memory grew by about seven blocks for each command in a rank, with no plateau in a short run. The bounded history of receipts may explain it.
- The median confirmation rose from 1.4 to 1.6 s at steps of 0.9 s when agents began to wake less.
- By reading, a client's copy of the gap between answers goes stale after it logs in.
