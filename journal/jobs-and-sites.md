# What a job's surroundings may do to steering

A model read public reports and others' source, and wrote a script for each way in which a site could end a job, or leave it unsteered, with no word.
The rule is that the right thing happens by default. A message is the cure only where that can't be done. [The memory limit](memory-limit.md) has its own entry.

| Surroundings | What happened | Now | Seen |
|---|---|---|---|
| `PYTHONHOME`, or another Python's NumPy on `PYTHONPATH` | A compiled solver exited at `attach` | It uses the Python and packages of its build | Run |
| The Python environment is missing | The same | It still fails at `attach`, and names the cure | Run |
| A host's name maps to 127.0.1.1 | No other host could join | Roles and etcd listen on every address | Run on three network namespaces, with etcd |
| A container has its own `/dev/shm` | The run was `waiting` for ever | The status and rank 0 name the cause after 10 s | Run |
| Open MPI in a Slurm job | `livesteer run` started ranks on nodes with no agent | Its schedulers' components are left out | Open MPI 5 with a stand-in `srun`. Open MPI 4 and other schedulers were not run |
| `schedstat` holds zeros | Steering added 103%, and reported 1.2% | Zeros are no count | Run |
| `--ntasks` with restarts | 1,024 ranks became 1,054 | The number is kept, or refused at the start if the spares leave no room | Stand-ins |
| `--cpus-per-task`, and Slingshot | Read only | The script passes the first on, and keeps the roles off the second | Stand-ins |
| etcd 3.6, and a removed member's disk | Read only | The copy gets a new member id | Run on 3.4.23, and only read for 3.5 and 3.6 |

## A compiled solver's Python

- **Isolated mode** would ignore both variables, but also `PYTHONNOUSERSITE` and the like, and a solver's own views are found on `PYTHONPATH`.
- **`PYTHONPATH` last** breaks a site that installs Livesteer or NumPy as modules, over an older system copy.
- **Chosen:** `livesteer config` compiles in Python's home, and those folders of `PYTHONPATH` that hold installed packages. The run's `PYTHONPATH` comes last.
  Python 3.11 and 3.14 both keep a virtual environment's packages when a home is given. The shim itself was run only with 3.11.

We wanted an unsteered solver to run with no Python at all, and didn't build it. An unsteered solver still reads its parameters' defaults, which are TOML,
and stores `livesteer_checkpoint`'s bytes, which hold values that it has set. A stand-in in C would be a second library, whose checkpoints the first couldn't resume.
That trades a failure in the first second for one after hours. Where libpython is inside the missing environment, as with conda, the loader also fails before any of our code runs.

## A name on loopback

Refusing, and naming `--listen`, would refuse every default Debian or Ubuntu cluster. The machine can't learn which of its addresses the others use for it, so it binds all of them.
Every link is authenticated, and plain HTTP is served only to this machine. A literal loopback address or a `localhost` name still binds only that.
An agent whose peers are all on its own machine used to advertise 127.0.0.1 for bulk data. It now advertises the name.

## A private `/dev/shm`

`attach` can't refuse, since it promises that no steering process has to be running, and a missing folder looks the same. An agent can't tell either, since a node may have no ranks.
The gateway through which an attempt began knows that nobody reports it. Other gateways say nothing, since to them it may have ended long ago.
Our first version watched the log's attempt, and so missed the first one, which logs nothing. If that begins before any gateway, only rank 0 warns.
If only some nodes are hidden, the status counts their ranks, and each reply's gap names the cause.
Passing the folder's descriptor into the container might steer it anyway, but would undo an isolation that somebody chose.

## Slingshot

`--network=no_vni` first appears in Slurm 23.02.1, and 22.05.8 refuses a word that it doesn't know (`src/plugins/switch/hpe_slingshot/config.c`). So the script tests the switch and the release.

## etcd 3.6

[Bug 263](bugs/bug-263-removed-member-called-damaged.md)'s fix blanked a member's own removal in a copy of its write-ahead log. etcd 3.6 reads its members from the database instead
(`UnsafeLoad` in `membership/cluster.go`), which already lists that id as removed.

- **Editing the database** needs a writer of bbolt's format, for a release that we can't run.
- **Refusing on 3.6** leaves a sound disk unread.
- **Chosen:** the copy's files get a new member id, and the entries stay as they are. With `--force-new-cluster`, etcd adds a member that it doesn't find, and then removes the others
  (`CreateConfigChangeEnts` in `storage/util.go`). That path is the same in 3.5.16, 3.6.4 and 3.6.18, and can be tested on 3.4.

In 3.6, only `IsLocalMemberLearner` panics for a member that is not yet in its own list. Its callers test for that first, or are served only once the member is ready.
The new id also covers a removal that lies in the file before the newest, which the blanking missed.

## What a tester found

A model that had not written these changes ran them on real processes. [The memory limit](memory-limit.md#what-a-tester-found) has its own finds.

- A compiled solver built with conda-forge's Python 3.13 ran under 10 of 13 stray settings, among them `PYTHONHOME` and Python 3.11's packages or library on `PYTHONPATH`.
  `PYTHONPLATLIBDIR`, `PYTHONEXECUTABLE` and a false `PYTHONIOENCODING` still stop it at `attach`, with a message that blames a missing environment.
- With a private `/dev/shm` on one node of three, replies named the cause, and a command applied (2 of 2 runs).
- With one on every node and three gateways, only rank 0 warned. The gateway that the client chose listed no problem, which is the limit described above.
- A solver that took 18 s to set up after `attach` got no false warning (2 of 2 runs).
