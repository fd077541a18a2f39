"""`python -m experiments.ledger SEED FOLDER [WATCHERS [FAULT...]]`: subscribers of every front, under faults.

The seed chooses the lane, the arrays, the gateways and the faults. journal/check-of-the-new-tree.md has the results.
"""

from __future__ import annotations

import asyncio
import os
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from experiments.ledger.clients import Client, Record, Stream
from experiments.ledger.verdict import check
from faults.clients import Crowd
from faults.injuries import inflicted
from faults.network import Network
from faults.scenarios import _kill_rank
from faults.stage import ROOT, Setting, Stage
from livesteer.launch import LocalCluster
from livesteer.launch.system import ONE_THREAD

FAULTS = [f"{kind}-{role}" for kind in ("down", "freeze", "cut") for role in ("gateway", "station", "agent")]
FAULTS += ["kill-gateway", "mute-agent", "deaf-station", "freeze-rank", "loss", "resume", "resume"]
PRESSED_FROM = 100  # These seeds charge the agents' time in full, and ask for more than the budget pays for.
PATIENCE_S, CALM_S = 20.0, 2.0


class Ledger(Stage):
    MESH = "grid"

    def launch(self, ranks: int, resume: bool = False, skip: Sequence[int] = ()) -> None:
        it = self.setting
        argv = [sys.executable, "-m", "mpi4py", ROOT / "experiments/ledger/solver.py", self.folder]
        env = {"MPIR_CVAR_ENABLE_HEAVY_YIELD": "1", "PYTHONFAULTHANDLER": "1"}
        self.cluster.start_command([*argv, it.memory, str(it.agree), str(it.step_s)], env=env, ranks=ranks)


def start_clients(record: Record, seed: int, watchers: int) -> None:
    clients = (Client(record, 10_000 * seed + number) for number in range(10_000))

    async def together(work: list) -> None:
        await asyncio.gather(*work)

    crowd = [next(clients).native("asyncio", [1, 3], busy=True) for _ in range(4)]
    crowd += [next(clients).native("stays away", [1, 2]), next(clients).brief()]
    crowd += [next(clients).websocket([1, 1, 4]) for _ in range(3)] + [next(clients).http(it) for it in (1, 1, 5)]
    crowd += [next(clients).native("watcher", [(1, 10, 10, 25, 25, 25)[it % 6]]) for it in range(watchers)]
    crowd += [next(clients).greedy() for _ in range(3 * (seed >= PRESSED_FROM))]
    for work in (crowd, [next(clients).native("blocks its loop", [1], busy=True)]):
        threading.Thread(target=asyncio.run, args=[together(work)], daemon=True).start()
    for _ in range(2):
        threading.Thread(target=next(clients).blocking, daemon=True).start()


def await_updates(stage: Stage, record: Record, what: str) -> list[tuple[str, object]]:
    """Every subscription must come to show a whole step that is no older than the present one, or the loss or end."""
    step = int((stage.folder / "steps").read_text().splitlines()[-1].split()[0])
    began, goal = time.monotonic(), (len(stage.trial.attempts), step)

    def is_behind(stream: Stream) -> bool:
        last = stream.replies[-1][2] if stream.replies else None
        if what == "the end":
            return not stream.is_over
        if what == "a node's loss":
            return not (last and (last["missing"] or stream.replies[-1][1][0] == "dial"))
        return not last or bool(last["missing"]) or (last["attempt"], last["step"]) < goal

    while behind := [it for it in record.streams if it.every and is_behind(it)]:
        if time.monotonic() > began + PATIENCE_S:
            break
        time.sleep(0.05)
    status = stage.status()
    print(f"  {time.time():.1f} {what}: {time.monotonic() - began:.1f} s, {goal}, {status.lane} {status.overhead:.3f}")
    return [(f"{it.front} subscription is stuck after {what}", (it.every, it.errors, it.replies[-1:])) for it in behind]


def injure(stage: Stage, fault: str) -> None:
    if fault == "resume":
        _kill_rank(stage)
        time.sleep(stage.random.choice((0.3, 3.0)))
        stage.resume(stage.random.choice((4, 5, 6)), [])
    elif fault not in ("calm", "loss"):
        kind, role = fault.split("-")
        names = ["rank0", "rank3"] if role == "rank" else stage.cluster.names(role)
        with inflicted(stage, kind, role, stage.random.choice(names)):
            time.sleep(12.0 if role == "rank" else stage.random.choice((0.3, 1.5, 3.5)))
    stage.wait(stage.ailment)


def main(seed: int, folder: Path, watchers: int, faults: list[str]) -> bool:
    lane, memory = [("boundary", "own"), ("", "lent"), ("both", "in-place"), ("both", "lent"), ("", "own")][seed % 5]
    gateways = 1 if seed % 2 else 3
    setting = Setting(Crowd(seed, 1.0), gateways, step_s=0.05, memory=memory, agree=seed % 3 > 0)
    print(f"seed {seed}: lane {lane or 'chosen'}, {memory}, {gateways} gateways, agree {setting.agree}")
    os.environ.update(ONE_THREAD, LIVESTEER_LANE=lane)
    folder.mkdir(parents=True)
    network = Network()
    options = {"saltmarsh": None, "settings": {"shared_cores": seed >= PRESSED_FROM}, "route": network.route}
    with ExitStack() as stack:
        cluster = LocalCluster(folder / "run", nodes=4, ranks=4, cell_size=2, gateways=gateways, **options)
        stage = Ledger(folder, setting, network, stack.enter_context(cluster))
        start_clients(record := Record(Path(cluster.connection)), seed, watchers)
        time.sleep(2 * CALM_S)
        broken, standing = await_updates(stage, record, "the start"), 0.0
        for fault in faults or stage.random.sample(FAULTS, len(FAULTS)):
            if fault == "loss":
                with inflicted(stage, stage.random.choice(("down", "freeze", "cut")), "agent", "agent2"):
                    broken += await_updates(stage, record, "a node's loss")
            injure(stage, fault)
            broken += await_updates(stage, record, fault)
            time.sleep(CALM_S)
            standing = max(standing, stage.status().counters.get("standing_answers", 0))
        stage.end_run()
        broken += await_updates(stage, record, "the end")
        commands = {value: dict(sent) for value, sent in list(record.commands.items())}
        history = stage.records()
        streams = [Stream(it.front, it.every, it.replies[:], it.errors.copy(), it.is_over) for it in record.streams]
        later = {value: {"client": it["client"], "call": it["call"]} for value, it in list(record.commands.items())}
    record = Record(record.connection, streams, later | commands, record.lives)
    broken += check(record, history, folder, stage.trial.attempts[-1].steps)
    counts, errors, kinds = Counter[str](), Counter[str](), defaultdict(list)
    for it in streams:
        counts[it.front if it.every else "queries"] += len(it.replies)
        counts["of all, partial"] += sum(bool(reply["missing"]) for _, _, reply in it.replies)
        errors.update({f"{it.front if it.every else 'queries'} {code}": n for code, n in it.errors.items()})
    print(f"{len(stage.trial.faults)} faults, {len(history)} commands, {standing:.0f} standing answers, {dict(counts)}")
    print(f"errors {dict(errors)}; the brief object's subscriptions {dict(Counter(it[0] for it in record.lives))}")
    for kind, detail in broken:
        kinds[kind].append(detail)
    for kind, details in kinds.items():
        print(
            f"BROKEN {len(details)} times: {kind}", *(" ".join(str(it).split())[:500] for it in details[:3]), sep="\n  "
        )
    return bool(broken)


if __name__ == "__main__":
    failed = main(int(sys.argv[1]), Path(sys.argv[2]).absolute(), int((sys.argv[3:] or [30])[0]), sys.argv[4:])
    sys.stdout.flush()
    os._exit(failed)  # The clients' threads never end.
