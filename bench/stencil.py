"""examples/stencil.py under the benchmark's loads. Its source is run as it is, with a few lines put into its loop.

In a bare turn the loop's lines that are marked `steering` are passed over. Answers are checked against a replay
of the log, in which rank 0 gathers the plate and reads it with plain NumPy.
"""

from __future__ import annotations

import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from bench.answers import Extreme, Patches, Samples, digest, patch_keys
from bench.desk import local_cluster, serving
from bench.record import Asked, Record
from bench.setting import Served, Setting, under_mpi
from bench.turns import TurnTaker, plan_params
from bench.workload import sample_points

EXAMPLE = Path(__file__).parents[1] / "examples" / "stencil.py"

Names = dict[str, Any]  # the example's globals


def rewritten(source: str, share: bool) -> str:
    """Calls `begin` before the loop, and `visit` after each step that is `due`. With `share`, it is read in place."""
    source = re.sub(r"(?m)^.*steering\.(share|writing)\(.*\n", "", source)
    if share:
        source = re.sub(r'(?m)^(?=plate\["temperature"\] =)', "u = steering.share(u)\n", source)
        source = re.sub(r"(?m)^(?=    u\[1:-1, 1:-1\] \+=)", "    steering.writing(u)  # steering\n", source)
    before, head, loop, after = re.fullmatch(r"(?s)(.*\n)(for step in [^\n]*\n)(.*?\n)(\n\S.*)", source).groups()
    loop = re.sub(r"(?m)^    (?=.*# steering$)", "    if steered: ", loop)
    return f"{before}steered, due = True, begin()\n{head}{loop}    if step == due: steered, due = visit()\n{after}"


def _run(told: dict[str, Any], steps: int, first: int, visit: Callable[[Names], tuple[bool, int]]) -> Names:
    def begin() -> int:
        os.sched_setaffinity(0, {told["pin"][names["comm"].rank]})
        names["turns"] = names["steering"].parameters("turns", **plan_params())
        return first

    names: Names = {"__name__": "__main__", "begin": begin, "visit": lambda: visit(names)}
    source = rewritten(EXAMPLE.read_text(), told["share"])
    source = source.replace("livesteer.attach(comm", f"livesteer.attach(comm, replay={told.get('replay')!r}")
    sys.argv[1:] = [str(steps), f"--size={told['size']}"]
    exec(compile(source, EXAMPLE.name, "exec"), names)
    return names


class Leads:
    """Rank 0 keeps the step log, but with no reduction it can run many steps ahead of the slowest rank.

    It does so in a bare turn, and a ballot then holds it back at no cost. So a step is timed by its last rank.
    """

    def __init__(self) -> None:
        self.ended_at: list[float] = []

    def begin(self) -> None:
        del self.ended_at[:-1]

    def end(self, comm: Any) -> list[float]:
        """On rank 0, how much of its lead it has lost in each step since `begin`, in seconds. Collective."""
        by_rank = comm.gather(self.ended_at)
        return np.diff(by_rank[0] - np.max(by_rank, axis=0)).tolist() if by_rank else []


def _take_turns(told: dict[str, Any]) -> None:
    from mpi4py import MPI

    rank = MPI.COMM_WORLD.rank
    leads = Leads()
    taker = TurnTaker(told["follower"], MPI.COMM_WORLD, leads)
    with open(told["step_log"], "a", buffering=1) as log:

        def visit(names: Names) -> tuple[bool, int]:
            step = names["step"]
            leads.ended_at.append(time.time())
            taker.passed(step, names["turns"], names["steering"])
            if rank == 0:
                log.write(f"{step} {leads.ended_at[-1]:.6f} 0 1 0\n")
            return taker.steers, step + 1

        _run(told, 10**12, 1, visit)


def _replay(told: dict[str, Any]) -> None:
    answered = msgspec.msgpack.decode(Path(told["answers"]).read_bytes(), type=list[Asked])
    by_step, wrong = defaultdict(list), []
    for number, asked in enumerate(answered):
        by_step[asked.step].append(number)
    steps = sorted(by_step, reverse=True)

    def visit(names: Names) -> tuple[bool, int]:
        if bands := names["comm"].gather(names["u"][1:-1, 1:-1]):
            edges, plate = np.cumsum([0, *map(len, bands)]), np.vstack(bands)
            wrong.extend(it for it in by_step[names["step"]] if not _is_right(answered[it], plate, edges, names["dx"]))
        return True, steps.pop() if steps else 0

    if _run(told, steps[0], steps.pop(), visit)["comm"].rank == 0:
        print(json.dumps(wrong))


def _is_right(asked: Asked, plate: np.ndarray, edges: np.ndarray, dx: float) -> bool:
    question, answer = asked.question, asked.answer

    def under(x: Any, y: Any) -> np.ndarray:
        return plate[np.floor(np.divide(y, dx)).astype(int), np.floor(np.divide(x, dx)).astype(int)]

    if isinstance(answer, Samples):
        return answer == Samples(question.shape, digest(under(*sample_points(question))))
    (i0, i1), (j0, j1) = (
        np.searchsorted((np.arange(count) + 0.5) * dx, question.box[axis::2])
        for axis, count in enumerate(plate.shape[::-1])
    )
    if isinstance(answer, Extreme):
        truth = getattr(plate[j0:j1, i0:i1], question.kind)()
        return answer.position is not None and answer.value == truth == under(*answer.position)
    assert isinstance(answer, Patches)
    ranks = np.flatnonzero((edges[:-1] < j1) & (edges[1:] > j0))
    lo, hi = (np.column_stack([np.full(len(ranks), x), edges[ranks + up]]) for up, x in enumerate((0, plate.shape[1])))
    listed = zip(np.frombuffer(answer.ranks, np.uint16), np.frombuffer(answer.keys, np.uint64), strict=True)
    return sorted(listed) == list(zip(ranks, patch_keys(0 * ranks, lo, hi), strict=True))


@contextmanager
def stencil_system(setting: Setting, solver: dict[str, Any], folder: Path) -> Iterator[Served]:
    told = {"pin": solver["pin"], "share": setting.frames == "shared", "step_log": str(solver["step_log"])}
    told |= {"size": setting.plate_size, "follower": solver.get("follower", "")}
    start = ["env", "-C", str(EXAMPLE.parents[1]), sys.executable, "-m", "bench.stencil"]

    def judge(record: Record) -> list[tuple[Asked, str]]:
        if not record.asked:
            return []
        (folder / "answers").write_bytes(msgspec.msgpack.encode(record.asked))
        command = [*start, json.dumps(told | served.replay | {"answers": str(folder / "answers")})]
        output = subprocess.check_output(under_mpi(command, setting.ranks, ["node0"]), text=True)
        return [(record.asked[number], "it differs from the replay") for number in json.loads(output.splitlines()[-1])]

    with serving(local_cluster(setting, folder, command=[*start, json.dumps(told)], mpi=True)) as served:
        served.judge = judge
        yield served


if __name__ == "__main__":
    given = json.loads(sys.argv[1])
    (_replay if "replay" in given else _take_turns)(given)
