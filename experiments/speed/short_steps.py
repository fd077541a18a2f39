"""Where the time that steering adds to examples/stencil.py goes, beside what the grant is charged.

    python -m experiments.speed.short_steps PLATE_SIZE QUERIES_PER_S [SECONDS [share]]

Two ranks share their cores with the agent. Each times its calls, and reads from the kernel how long it was kept off its
core. `after` is how much longer than usual the solver's code took in the three steps after a call that did anything.
"""

import json
import os
import re
import sys
import time
from pathlib import Path

import numpy as np


def be_rank(size, share, result):
    from bench.stencil import EXAMPLE, rewritten

    source = rewritten(EXAMPLE.read_text(), share == "share").replace("if steered: ", "")
    source = source.replace("    steering.apply(", "    t0 = clock()\n    steering.apply(")
    source = re.sub(r"    if step == due.*", "    note(t0, clock())", source)
    rows, queued, names = [], [], {"__name__": "__main__", "clock": time.perf_counter}

    def begin():
        os.sched_setaffinity(0, {sorted(json.loads(os.environ["CORES"]))[names["comm"].rank]})

    def note(t0, t1):
        voter = names["steering"]._boundary._voter
        rows.append((t0, t1 - t0, voter._reductions * 100 + voter._calls_left, voter.published))
        if len(rows) % max(int(200 / float(size) ** 2), 20) == 0:
            queued.append((t0, int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9))
            if Path(result).exists() and not names.get("told"):
                names["told"] = True
                report(names, np.array(rows), np.array(queued), *json.loads(Path(result).read_text()))

    sys.argv[1:] = [f"--size={size}"]
    names.update(begin=begin, note=note)
    exec(source, names)


def report(names, rows, queued, begin, end):
    begin, end = (it - time.time() + time.perf_counter() for it in (begin, end))
    rows, queued = (it[(it[:, 0] > begin) & (it[:, 0] < end)] for it in (rows, queued))
    whole, calls = rows[-1, 0] - rows[0, 0], rows[1:, 1]
    kind = np.where(np.diff(rows[:, 3]), 2, np.diff(rows[:, 2]) != 0)
    solver = np.append(np.diff(rows[1:, 0]) - calls[:-1], np.nan)
    solver = np.minimum(solver, np.nanmedian(solver) + 2e-4)
    words = [f"step {whole / len(calls) * 1e6:.0f} us"]
    for number, name in enumerate(("skipped", "voting", "frame")):
        if len(at := np.flatnonzero(kind[10:-10] == number) + 10):
            words.append(
                f"{name} {len(at) / whole:.0f}/s at {np.median(calls[at]) * 1e6:.1f} us, {calls[at].sum() / whole:.2%}"
            )
            if number:
                after = sum(np.mean(solver[at + it] - solver[at - 3 - it]) for it in range(3))
                words[-1] += f" and {after * len(at) / whole:.2%} after"
    words.append(f"off its core {(queued[-1, 1] - queued[0, 1]) / (queued[-1, 0] - queued[0, 0]):.2%}")
    boundary = names["steering"]._boundary
    grant = boundary._grant
    words.append(f"charged {np.round(100 * np.array(grant.shares), 2)}")
    words.append(f"skips {grant.skipped_steps}, calls {boundary._voter._calls}, frames {grant.regular}")
    print("REPORT", "; ".join(words), flush=True)


def main(size, rate, seconds="6", share="own"):
    from bench.desk import confined, fresh_seed, local_cluster, scratch
    from bench.load import run_load
    from bench.setting import Setting
    from bench.workload import Load

    setting = Setting(nodes=1, ranks_per_node=2, placement="shared")
    os.environ["CORES"] = json.dumps(setting.cores()["ranks"])
    with scratch(None) as folder:
        root, result = str(Path(__file__).parents[2]), folder / "span"
        command = ["env", "-C", root, sys.executable, "-m", __spec__.name, "rank", size, share, str(result)]
        asked = {"rate": float(rate), "command_rate": 4 * (float(rate) > 1), "clients": 40 if float(rate) > 40 else 1}
        load = Load(fresh_seed(), float(seconds), warm_up_s=2.0, processes=1, solver="stencil", **asked)
        with (
            local_cluster(setting, folder / "run", command=command, mpi=True) as cluster,
            confined(setting.cores()["load"]),
        ):

            def meanwhile(header):
                time.sleep(header.measured[1] - time.time())
                (draft := folder / "draft").write_text(json.dumps(header.measured))
                draft.replace(result)

            record = run_load(cluster.connection, load, folder / "load", meanwhile=meanwhile)
            time.sleep(1.5)
            print(*re.findall("REPORT (.*)", cluster.output("simulation")) or [cluster.output("simulation")], sep="\n")
            print(f"answered {len(record.answered)} of {len(record.asked)}")


if __name__ == "__main__":
    be_rank(*sys.argv[2:]) if sys.argv[1] == "rank" else main(*sys.argv[1:])
