"""Starting ranks: in this process, under `mpiexec`, or forked from a parent that has loaded the kernels.

The parent only watches. It passes SIGINT and SIGTERM on, and the ranks then agree on a last step. If one rank dies, it
kills the rest; ranks on other machines see their links close.
"""

from __future__ import annotations

import ctypes
import gc
import importlib
import json
import math
import os
import resource
import signal
import socket
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any, NoReturn

import numpy as np

from saltmarsh.comm import Communicator, rendezvous
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.errors import PeerLost, SaltmarshError
from saltmarsh.loading import collector_off
from saltmarsh.options import Options
from saltmarsh.quadtree import Grid
from saltmarsh.simulation import Hook, Simulation, Summary

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_EXIT_PEER_LOST = 3
_CAUSE_WAIT_S = 2.0


def under_mpiexec() -> bool:
    return any(name in os.environ for name in ("PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "PMIX_RANK"))


def run(options: Options, hook: Hook | None = None) -> Summary:
    """Run one rank in this process: the only one, or this process's rank under `mpiexec`."""
    if not under_mpiexec():
        return _run_joined(options, SocketCommunicator(), hook)
    comm = mpi_world()
    try:
        return _run_joined(options, comm, hook)
    except Exception as error:
        _report(comm.rank, error)
        comm.abort()
        raise


def mpi_world() -> Any:
    """The communicator of a process that `mpiexec` started."""
    try:
        from saltmarsh.comm.mpi import MpiCommunicator
    except ImportError as error:
        raise SaltmarshError(f"running under mpiexec needs mpi4py, from Livesteer's `mpi` extra: {error}") from None
    return MpiCommunicator()


def launch(options: Options, hook: Hook | None = None) -> Summary:
    """Fork this machine's ranks, wait for them, and return the run's summary. The hook runs in every rank."""
    _check_cores(options)
    token = rendezvous.link_token(options)
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    _warm_up(options)
    _state_that_this_starts_ranks()
    listeners = {
        rank: rendezvous.listen(options.listen, options.base_port and options.base_port + index)
        for index, rank in enumerate(options.ranks_here)
    }
    ranks: dict[int, int] = {}  # by pid
    try:
        addresses = rendezvous.meet(options, [each.getsockname()[1] for each in listeners.values()], token)
        with tempfile.TemporaryFile("w+") as result, _on_stop_signal(lambda: _signal_all(ranks, signal.SIGTERM)):
            parent = os.getpid()
            with _ready_to_fork():
                for rank in options.ranks_here:
                    with listeners.pop(rank) as listener:
                        if (pid := os.fork()) == 0:
                            _detach(parent, list(listeners.values()))
                            _be_rank(options, SocketCommunicator(rank, addresses, listener, token), hook, result)
                    ranks[pid] = rank
            _write_pids(options, [_whereabouts(options, rank, options.ranks, pid) for pid, rank in ranks.items()])
            _wait(ranks)
            result.seek(0)
            return json.load(result)
    finally:
        for listener in listeners.values():
            listener.close()
        _signal_all(ranks, signal.SIGKILL)
        for pid in ranks:
            os.waitpid(pid, 0)


def _state_that_this_starts_ranks() -> None:
    """`livesteer run` refuses ranks under any program that isn't known to wait for them and pass their status on."""
    stated = os.environ.get("LIVESTEER_LAUNCHERS", "")
    os.environ["LIVESTEER_LAUNCHERS"] = f"{stated},{Path('/proc/self/comm').read_text().strip()}"


@collector_off()
def _warm_up(options: Options) -> None:
    """Compile or load every kernel and module once, so that the ranks share them."""
    tiny = Options(patches=32, patch_size=4, steps=8, regrid_every=1, witness=True, steering=False)
    Simulation(tiny, SocketCommunicator(), None, lambda: False).run()
    Grid.holding(options.patches, options.patch_size).root_of(np.zeros(1, np.int64))
    if options.steering:
        importlib.import_module("saltmarsh.steered")
        importlib.import_module("livesteer").attach  # noqa: B018 (naming it loads the ranks' side)


@contextmanager
def _ready_to_fork() -> Iterator[None]:
    """Hold stop signals until each child has its own handler, and keep the collector off the shared pages."""
    sys.stdout.flush()
    sys.stderr.flush()
    gc.freeze()
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
        gc.unfreeze()


@contextmanager
def _on_stop_signal(action: Callable[[], None]) -> Iterator[None]:
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    before = {number: signal.signal(number, lambda *_: action()) for number in _STOP_SIGNALS}
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def _signal_all(ranks: dict[int, int], number: int) -> None:
    for pid in list(ranks):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _detach(parent: int, others: list[socket.socket]) -> None:
    """In a new child: die with the parent, and let go of the other ranks' ports."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)
    for number in _STOP_SIGNALS:
        signal.signal(number, lambda *_: None)
    for listener in others:
        listener.close()


def _be_rank(options: Options, comm: SocketCommunicator, hook: Hook | None, result: IO[str]) -> NoReturn:
    status = 1
    try:
        summary = _simulate(options, comm, hook)
        if comm.rank == options.first_rank:
            json.dump(summary, result)
            result.flush()
        status = 0
    except BaseException as error:
        _report(comm.rank, error)
        status = _EXIT_PEER_LOST if isinstance(error, PeerLost) else 1
    finally:
        with suppress(OSError):
            sys.stdout.flush()
        os._exit(status)


def _report(rank: int, error: BaseException) -> None:
    expected = isinstance(error, SaltmarshError | OSError)
    text = f"{error}\n" if expected else "".join(traceback.format_exception(error))
    sys.stderr.write(f"saltmarsh: rank {rank}: {text}")  # in one piece, since other ranks write too
    sys.stderr.flush()


def _wait(ranks: dict[int, int]) -> None:
    """Reap the ranks as they end, and raise if one fails. Ranks that only lost a peer are a symptom, not the cause."""
    bereaved, patience = None, math.inf
    while ranks and time.monotonic() < patience:
        for pid in _maybe_ended(ranks, block=bereaved is None):
            ended, status = os.waitpid(pid, os.WNOHANG)
            if not ended:
                continue
            rank, code = ranks.pop(pid), os.waitstatus_to_exitcode(status)
            if code == _EXIT_PEER_LOST:
                bereaved, patience = rank, min(patience, time.monotonic() + _CAUSE_WAIT_S)
            elif code:
                how = f"was killed by signal {-code}" if code < 0 else "failed, as reported above"
                raise SaltmarshError(f"rank {rank} {how}, so the run has ended")
    if bereaved is not None:
        raise SaltmarshError(f"rank {bereaved} lost a rank elsewhere, so the run has ended; see that machine's output")


def _maybe_ended(ranks: dict[int, int], block: bool) -> list[int]:
    """The ranks worth asking. Other children of this process are not ours to reap, and may hide ours from waitid."""
    child = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | (0 if block else os.WNOHANG))
    if child and child.si_pid in ranks:
        return [child.si_pid]
    time.sleep(0.02)
    return list(ranks)


def _check_cores(options: Options) -> None:
    if absent := [core for core in options.pin if not 0 <= core < (os.cpu_count() or 1)]:
        raise SaltmarshError(f"--pin names core {absent[0]}, but this machine's are 0 to {(os.cpu_count() or 1) - 1}")


def _node(options: Options, rank: int, size: int) -> str:
    if options.nodes:
        return f"node{rank * options.nodes // size}"
    return os.environ.get("LIVESTEER_NODE") or socket.gethostname()


def _whereabouts(options: Options, rank: int, size: int, pid: int) -> dict[str, Any]:
    return {"rank": rank, "node": _node(options, rank, size), "pid": pid}


def _write_pids(options: Options, ranks: list[dict[str, Any]]) -> None:
    if options.pid_file:
        draft = Path(f"{options.pid_file}.{os.getpid()}")
        draft.write_text(json.dumps(ranks))
        draft.replace(options.pid_file)


def _run_joined(options: Options, comm: Communicator, hook: Hook | None) -> Summary:
    """Run a rank that no parent of ours started."""
    _check_cores(options)
    if options.pid_file:
        everyone = comm.gather(json.dumps(_whereabouts(options, comm.rank, comm.size, os.getpid())).encode())
        if everyone:
            _write_pids(options, [json.loads(each) for each in everyone])
    return _simulate(options, comm, hook)


def _tune_allocator() -> None:
    """Keep the few megabytes that a regrid uses for a moment. By default glibc faults them in afresh each time."""
    libc = ctypes.CDLL(None)
    if hasattr(libc, "mallopt"):
        libc.mallopt(_M_MMAP_THRESHOLD, 4 << 20)
        libc.mallopt(_M_TRIM_THRESHOLD, 16 << 20)


def _simulate(options: Options, comm: Communicator, hook: Hook | None) -> Summary:
    comm.barrier()  # opens the links along which a failure spreads, before anything can fail
    if options.nodes:
        os.environ["LIVESTEER_NODE"] = _node(options, comm.rank, comm.size)
    if options.pin:
        os.sched_setaffinity(0, {options.pin[(comm.rank - options.first_rank) % len(options.pin)]})
    signals: list[None] = []
    with _on_stop_signal(lambda: signals.append(None)):
        with collector_off():
            simulation = Simulation(options, comm, hook, lambda: bool(signals))
            gc.freeze()  # or each rank, at some step of its own, would spend 0.1 s on searching Numba's objects
        _tune_allocator()
        try:
            return simulation.run()
        finally:
            gc.unfreeze()
