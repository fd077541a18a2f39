"""The kinds of fault. Each is a context manager: the fault begins on entry and heals on exit."""

from __future__ import annotations

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil

from faults.record import Fault
from faults.stage import Stage

Injury = Callable[[Stage, str], AbstractContextManager[None]]
LOSE_S = 0.3  # long enough for several commands to get as far as a cut, and too short for a failover


class Absent(Exception):
    """The victim isn't running, so the fault doesn't count."""


def _process(stage: Stage, name: str) -> psutil.Process:
    with suppress(psutil.NoSuchProcess):
        if pid := stage.cluster.pid(name):
            return psutil.Process(pid)
    raise Absent(name)


@contextmanager
def kill(stage: Stage, name: str) -> Iterator[None]:
    """SIGKILL. Its supervisor starts it again at once."""
    _process(stage, name)
    stage.cluster.kill(name)
    yield


@contextmanager
def restart(stage: Stage, name: str) -> Iterator[None]:
    stage.cluster.restart(name)
    yield


@contextmanager
def down(stage: Stage, name: str) -> Iterator[None]:
    """SIGKILL, and it stays dead."""
    stage.cluster.hold(name)
    try:
        yield
    finally:
        stage.cluster.release(name)


@contextmanager
def freeze(stage: Stage, name: str) -> Iterator[None]:
    """It lasts as long as the block. So the supervisor must not end it, as one on a frozen machine couldn't."""
    _process(stage, name)
    stage.cluster.stop(name)
    try:
        yield
    finally:
        stage.cluster.cont(name)


def cut(stage: Stage, name: str) -> AbstractContextManager[None]:
    return stage.network.cut((name, ""), ("", name))


def mute(stage: Stage, name: str) -> AbstractContextManager[None]:
    """It hears, and is not heard."""
    return stage.network.cut((name, ""))


def deaf(stage: Stage, name: str) -> AbstractContextManager[None]:
    return stage.network.cut(("", name))


@contextmanager
def reset(stage: Stage, name: str) -> Iterator[None]:
    """Its connections break, and what was in them is lost."""
    with cut(stage, name):
        time.sleep(0.05)
        stage.network.reset(name)
    yield


def _role(stage: Stage, role: str) -> str:
    return stage.setting.below_gateways if role == "tree" else role


def isolate(peers: str, stage: Stage, name: str) -> AbstractContextManager[None]:
    """A gateway that its clients still reach loses the tree, or the log."""
    peers = _role(stage, peers)
    return stage.network.cut((name, peers), (peers, name))


@contextmanager
def kill_at(sender: str | None, receiver: str | None, stage: Stage, name: str) -> Iterator[None]:
    """Hold commands at one stage of their way, then kill the gateway and lose what was held. None is the victim."""
    with stage.network.cut((_role(stage, sender or name), _role(stage, receiver or name))):
        time.sleep(LOSE_S)
        stage.cluster.hold(name)
        stage.network.reset(name)
    stage.cluster.release(name)
    yield


@contextmanager
def full(stage: Stage, name: str) -> Iterator[None]:
    """Every write to a file fails. The limit on file size does that with no need to mount anything."""
    process = _process(stage, name)
    limits = process.rlimit(psutil.RLIMIT_FSIZE)
    process.rlimit(psutil.RLIMIT_FSIZE, (1, limits[1]))
    try:
        yield
    finally:
        with suppress(psutil.NoSuchProcess):
            process.rlimit(psutil.RLIMIT_FSIZE, limits)


def keep_old_disks(stage: Stage) -> None:
    """Copy each disk of the log as a power cut would leave it, for `rollback`."""
    for name in stage.cluster.names("log") or ["gateway0"]:
        shutil.rmtree(old := stage.folder / f"old-{name}", ignore_errors=True)
        with freeze(stage, name):
            _copy(stage.cluster.data(name), old)


def _copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


@contextmanager
def replace_disk(old: bool, stage: Stage, name: str) -> Iterator[None]:
    """It comes back at once with an old disk, or an empty one.

    A log member has to repair itself. A lone gateway can only refuse, so healing gives it its own disk again.
    """
    disk, aside = stage.cluster.data(name), stage.folder / f"newest-{name}"
    with down(stage, name):
        disk.rename(aside)
        if old:
            _copy(stage.folder / f"old-{name}", disk)
    try:
        yield
    finally:
        if name.startswith("log"):
            shutil.rmtree(aside)
        else:
            with down(stage, name):
                shutil.rmtree(disk, ignore_errors=True)
                aside.rename(disk)


@contextmanager
def damage(how: str, stage: Stage, name: str) -> Iterator[None]:
    """It comes back at once with a file that has been cut in half, or has wrong bits throughout.

    A log member has to repair itself. A lone gateway can only refuse, so healing gives it its sound disk again.
    """
    disk, aside = stage.cluster.data(name), stage.folder / f"sound-{name}"
    with down(stage, name):
        if name.startswith("log"):
            files = list(disk.glob("data-*/member/wal/*.wal" if "journal" in how else "data-*/member/snap/db"))
        else:
            _copy(disk, aside)
            files = list(disk.glob("*.sqlite-wal" if "journal" in how else "*.sqlite"))
        for path in files:
            _spoil(path, cut_short=how.startswith("cut"))
    try:
        yield
    finally:
        if not name.startswith("log"):
            with down(stage, name):
                shutil.rmtree(disk)
                aside.rename(disk)


def _spoil(path: Path, cut_short: bool) -> None:
    with open(path, "r+b") as file:
        used = bytearray(file.read().rstrip(b"\0"))
        half = len(used) // 2
        if cut_short:
            file.truncate(half)
        else:
            used[half::997] = bytes(byte ^ 1 for byte in used[half::997])
            file.seek(0)
            file.write(used)


DAMAGES = ("cut database", "cut journal", "bits in database", "bits in journal")
INJURIES: dict[str, Injury] = {
    "kill": kill,
    "restart": restart,
    "down": down,
    "freeze": freeze,
    "cut": cut,
    "mute": mute,
    "deaf": deaf,
    "reset": reset,
    "cut from tree": partial(isolate, "tree"),
    "cut from log": partial(isolate, "log"),
    "kill after send": partial(kill_at, "client", None),
    "kill after sync": partial(kill_at, "log", None),
    "kill before ack": partial(kill_at, None, "client"),
    "kill after ack": partial(kill_at, "gateway", "tree"),
    "kill after apply": partial(kill_at, "tree", "gateway"),
    "full": full,
    "wipe": partial(replace_disk, False),
    "rollback": partial(replace_disk, True),
    **{how: partial(damage, how) for how in DAMAGES},
}
ANY_ROLE = ("kill", "restart", "down", "freeze", "cut", "mute", "deaf", "reset")
STAGES = ("kill after send", "kill before ack", "kill after ack", "kill after apply")
LOSSES = ("wipe", "rollback")


def kinds(role: str, gateways: int) -> tuple[str, ...]:
    if role in ("log", "leader"):
        return (*ANY_ROLE, "full", *LOSSES)
    if role != "gateway":
        return ANY_ROLE
    own = ("cut from log", "kill after sync") if gateways > 1 else ("full", *LOSSES)
    return (*ANY_ROLE, *STAGES, "cut from tree", *own)


@contextmanager
def inflicted(stage: Stage, kind: str, role: str, name: str, alone: bool = False) -> Iterator[None]:
    """Inflict a fault and record it."""
    spare = role != "agent" and (role != "gateway" or stage.setting.gateways > 1)
    spare = spare or kind in ("kill", "restart", "reset", *STAGES)
    fault = Fault(kind, role, name, time.time(), alone=alone, spare=spare)
    with ExitStack() as stack:
        with suppress(Absent):
            stack.enter_context(INJURIES[kind](stage, name))
            stage.trial.faults.append(fault)
        yield
        fault.healed = time.time()
