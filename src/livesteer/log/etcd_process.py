"""The etcd process of one member."""

from __future__ import annotations

import asyncio
import ctypes
import logging
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

from livesteer.log import certificates, wal
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable, UsageError
from livesteer.model.release import PROTOCOL, VERSION
from livesteer.wire import resending
from livesteer.wire.secure import host_to_bind

OLDEST = (3, 4, 14)
QUOTA_BYTES = 8 << 30
LOOPBACK = "127.0.0.1"

_SETTINGS = {
    "heartbeat-interval": 40,
    "election-timeout": 400,
    "pre-vote": "true",
    "strict-reconfig-check": "false",  # it makes a returning member wait 5 s; supervisors do their own checks
    "quota-backend-bytes": QUOTA_BYTES,
    "auto-compaction-mode": "revision",
    "auto-compaction-retention": 1000,
    "snapshot-count": 500,  # a joining member copies a snapshot much sooner than it replays thousands of entries
    # Flushing the database holds up all answers for two syncs. By default etcd does so ten times a second.
    "backend-batch-interval": "10m",
    "max-wals": 2,
    "max-snapshots": 2,
    "enable-v2": "false",
    "logger": "zap",
    "log-level": "warn",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
}
_GET_ETCD = (
    "Get one with `apt install etcd-server`, `conda install -c conda-forge etcd`, "
    "or from https://github.com/etcd-io/etcd/releases"
)

logger = logging.getLogger(__name__)


def require_etcd() -> str:
    """The path of the etcd program."""
    path = shutil.which("etcd")
    if path is None:
        raise UsageError(f"several gateways need etcd 3.4.14 to 3.6 on the PATH. {_GET_ETCD}")
    version = _version(path)
    if version < OLDEST:
        why = "is too old; before 3.4.14, etcd can't restart a log that has had a learner"
    elif (3, 5) <= version < (3, 5, 6):
        why = "can lose a committed write in a crash; 3.5.6 mends that"
    elif (3, 6) <= version < (3, 6, 4):
        why = "can fail to start once a learner has been promoted, as every member here is; 3.6.4 mends that"
    elif version >= wal.UNKNOWN_FROM:
        why = "may keep its disk in a format that Livesteer can't repair; use up to 3.6, or run it yourself for --etcd"
    else:
        return path
    raise UsageError(f"{path} is etcd {'.'.join(map(str, version))}, which {why}. {_GET_ETCD}")


@cache
def _version(path: str) -> tuple[int, ...]:
    said = subprocess.run([path, "--version"], capture_output=True, text=True, env=_inherited(), check=False)
    if found := re.search(r"Version: (\d+)\.(\d+)\.(\d+)", said.stdout):
        return tuple(map(int, found.groups()))
    raise UsageError(f"`{path} --version` names no version: {(said.stdout + said.stderr)[:200]!r}. {_GET_ETCD}")


def _inherited() -> dict[str, str]:
    """The caller's own ETCD_ and proxy variables must not reach etcd."""
    inherited = {name: os.environ[name] for name in ("PATH", "TMPDIR", "LD_LIBRARY_PATH") if name in os.environ}
    if os.uname().machine == "aarch64":
        inherited["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # 3.4 asks for this
    return inherited


def member_folder(cluster: Cluster, folder: str | Path, index: int) -> Path:
    """All that member `index` keeps on disk."""
    return Path(folder).absolute() / f"log-{cluster.log_id}-member{index}"


def _listen_url(url: str, host: str | None) -> str:
    """etcd binds only to addresses, not to names."""
    parts = urlsplit(url)
    found = socket.getaddrinfo(host_to_bind(host or parts.hostname or "") or "0.0.0.0", None, type=socket.SOCK_STREAM)
    address = str(min(found, key=lambda info: info[0])[4][0])
    return f"https://[{address}]:{parts.port}" if ":" in address else f"https://{address}:{parts.port}"


def _die_with_parent() -> None:
    """An etcd without its supervisor would hold the ports, and nothing would repair it."""
    if sys.platform == "linux":
        _LIBC.prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG


_LIBC = ctypes.CDLL(None)


class EtcdProcess:
    def __init__(self, cluster: Cluster, index: int, home: Path, listen: str | None) -> None:
        self._cluster, self._index, self._home, self._listen = cluster, index, home, listen
        self.name = f"member{index}_{PROTOCOL}_{VERSION}"  # etcd lists it, and gateways read the release there.
        self._program = require_etcd()
        self._process: subprocess.Popen[bytes] | None = None
        self._output: deque[str] = deque(maxlen=3)
        self._panicked = False
        self._data = home
        self._inode: int | None = None
        self._hastened: set[str] = set()
        urls = (cluster.log.endpoints[index], cluster.log.peers[index])
        self.hosts = [LOOPBACK, *(urlsplit(url).hostname or "" for url in urls)]

    @asynccontextmanager
    async def running(self, data: Path, options: dict[str, str]) -> AsyncIterator[None]:
        certificates.write_certificates(self._cluster, self._home, self.hosts)
        environment = await asyncio.to_thread(self._environment, options)
        self._data, self._inode, self._panicked = data, None, False
        self._output.clear()
        process = self._process = subprocess.Popen(
            [self._program, "--data-dir", str(data)],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            preexec_fn=_die_with_parent,
        )
        assert process.stdout
        loop, pipe = asyncio.get_running_loop(), process.stdout.fileno()
        try:
            loop.add_reader(pipe, self._read_output, pipe)
            (self._home / "etcd.pid").write_text(str(process.pid))
            yield
        finally:
            loop.remove_reader(pipe)
            process.kill()  # all that it promised is synced, and a graceful stop waits for peers that may be gone
            await asyncio.to_thread(process.wait)
            process.stdout.close()

    def check(self) -> None:
        """Raises if etcd has ended, or is writing to a folder that has been deleted or replaced.

        It also has etcd's new connections resend lost packets as soon as our own do.
        """
        assert self._process
        if (status := self._process.poll()) is not None:
            raise Unavailable(f"etcd ended with status {status}" + (f": {' '.join(self._output)}" * (status >= 0)))
        journal = self._data / "member" / "wal"
        inode = journal.stat().st_ino if journal.exists() else None
        if self._inode not in (None, inode) or not self._data.exists():
            raise Unavailable(f"{self._data} was deleted or replaced")
        self._inode = inode
        self._hastened = resending.hasten_child(self._process.pid, self._hastened)

    def _read_output(self, pipe: int) -> None:
        if not (text := os.read(pipe, 1 << 16).decode(errors="replace")):
            asyncio.get_running_loop().remove_reader(pipe)
        for line in text.splitlines():
            logger.debug("etcd %d: %s", self._index, line)
            self._panicked |= line.startswith("goroutine ")  # what follows is a stack, and the cause came before
            if line.strip() and not line.startswith(("\t", " ")) and not self._panicked:
                self._output.append(line[:600])

    def _environment(self, options: dict[str, str]) -> dict[str, str]:
        """Settings go by environment, where a release that doesn't know one only warns."""
        client, peer = self._cluster.log.endpoints[self._index], self._cluster.log.peers[self._index]
        files = {
            "trusted-ca-file": certificates.AUTHORITY,
            "cert-file": certificates.CERTIFICATE,
            "key-file": certificates.KEY,
        }
        settings = {
            **_SETTINGS,
            **{side + name: self._home / file for side in ("", "peer-") for name, file in files.items()},
            # A peer's certificate admits it, from whichever of its addresses it connects.
            "experimental-" * (_version(self._program) < (3, 6)) + "peer-skip-client-san-verification": "true",
            "name": self.name,
            "listen-client-urls": _listen_url(client, self._listen),
            "advertise-client-urls": client,
            "listen-peer-urls": _listen_url(peer, self._listen),
            "initial-advertise-peer-urls": peer,
            "initial-cluster": f"{self.name}={peer}",
            "initial-cluster-token": self._cluster.log_id,
            **options,
        }
        return _inherited() | {f"ETCD_{name.upper().replace('-', '_')}": str(value) for name, value in settings.items()}
