"""Starting ranks: in this process, under `mpiexec`, or forked from a parent that has loaded the kernels.

The parent only watches. It passes SIGINT and SIGTERM on, and the ranks then agree on a last step. If one rank dies, it
kills the rest; ranks on other machines see their links close.
"""

from __future__ import annotations

import ctypes
import gc
import importlib
import json
import os
import resource
import signal
import socket
import sys
import tempfile
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any, NoReturn

from saltmarsh.comm import Communicator, rendezvous
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.errors import PeerLost, SaltmarshError
from saltmarsh.options import Options
from saltmarsh.simulation import Hook, Simulation, Summary

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_EXIT_PEER_LOST = 3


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


def _warm_up(options: Options) -> None:
    """Compile or load every kernel and module once, so that the ranks share them."""
    Simulation(Options(patches=32, patch_size=4, steps=4, witness=True, steering=False), *_ALONE).run()
    if options.steering:
        importlib.import_module("saltmarsh.steered")


_ALONE = (SocketCommunicator(), None, lambda: False)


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
    """Reap the ranks as they end, and raise at the first that fails. Other children of this process are left alone."""
    while ranks:
        ended = {pid: status for pid in ranks if (status := _exit_code(pid)) is not None}
        failed = sorted((code == _EXIT_PEER_LOST, ranks[pid], code) for pid, code in ended.items() if code)
        for pid in ended:
            del ranks[pid]
        if failed:
            _, rank, code = failed[0]
            how = f"was killed by signal {-code}" if code < 0 else "failed, as reported above"
            raise SaltmarshError(f"rank {rank} {how}, so the run has ended")
        if not ended:
            _sleep_until_one_ends(ranks)


def _sleep_until_one_ends(ranks: dict[int, int]) -> None:
    child = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
    if child is None or child.si_pid not in ranks:
        threading.Event().wait(0.05)  # someone else's child is waiting to be reaped, so waitid can't block


def _exit_code(pid: int) -> int | None:
    ended, status = os.waitpid(pid, os.WNOHANG)
    return os.waitstatus_to_exitcode(status) if ended else None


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


def _keep_freed_memory() -> None:
    """A regrid's temporary arrays take a few megabytes. By default glibc maps and faults them in afresh each time."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 4 << 20)
        mallopt(_M_TRIM_THRESHOLD, 16 << 20)


def _simulate(options: Options, comm: Communicator, hook: Hook | None) -> Summary:
    if options.nodes:
        os.environ["LIVESTEER_NODE"] = _node(options, comm.rank, comm.size)
    if options.pin:
        os.sched_setaffinity(0, {options.pin[(comm.rank - options.first_rank) % len(options.pin)]})
    _keep_freed_memory()
    signals: list[None] = []
    with _on_stop_signal(lambda: signals.append(None)):
        return Simulation(options, comm, hook, lambda: bool(signals)).run()
