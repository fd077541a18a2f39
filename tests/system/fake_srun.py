"""A stand-in for srun: one task for each host, on this machine. It knows only the options that the script uses.

As Slurm 22.05's does, it answers SIGTERM by killing its tasks, and passes SIGINT on only with --disable-status.
"""

import argparse
import os
import signal
import subprocess
import sys
from contextlib import suppress
from itertools import chain

from livesteer.launch.hosts import expand_hosts
from livesteer.launch.mpi import find_mpiexec

parser = argparse.ArgumentParser(allow_abbrev=False)
for flag in ("overlap", "no-kill", "label", "disable-status"):
    parser.add_argument(f"--{flag}", action="store_true")
for option in "mpi cpu-bind kill-on-bad-exit wait nodelist nodes ntasks ntasks-per-node output open-mode".split():  # noqa: SIM905
    parser.add_argument(f"--{option}")
parser.add_argument("command", nargs=argparse.REMAINDER)
given = parser.parse_args()

allocation = expand_hosts(os.environ["SLURM_JOB_NODELIST"])
hosts = expand_hosts(given.nodelist) if given.nodelist else allocation
assert set(hosts) <= set(allocation) and given.overlap

if (exported := os.environ.get("SLURM_EXPORT_ENV", "ALL")) != "ALL":  # as after `sbatch --export=...`
    for name in set(os.environ) - set(exported.split(",")):
        del os.environ[name]

if given.mpi != "none":
    blocks = [[":", "-n", "1", "env", f"SLURMD_NODENAME={host}", *given.command] for host in hosts]
    mpiexec = find_mpiexec()
    os.execv(mpiexec, [mpiexec, *list(chain(*blocks))[1:]])

assert int(given.nodes) == int(given.ntasks) == len(hosts)
output = open(given.output, "a") if given.output else None  # noqa: SIM115
tasks = []


def tell_tasks(number):
    for task in tasks:
        with suppress(ProcessLookupError):
            os.killpg(task.pid, number)


signal.signal(signal.SIGTERM, lambda *_: tell_tasks(signal.SIGKILL))
signal.signal(signal.SIGINT, lambda *_: given.disable_status and tell_tasks(signal.SIGINT))
for host in hosts:
    if host == os.environ.get("BROKEN_NODE") and given.output:
        continue
    env = os.environ | {"SLURMD_NODENAME": host}
    tasks.append(subprocess.Popen(given.command, env=env, stdout=output, stderr=output, process_group=0))
sys.exit(max((abs(task.wait()) for task in tasks), default=1))
