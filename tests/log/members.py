"""Real supervisors and their etcd processes, on loopback, and the faults that they must survive."""

from __future__ import annotations

import asyncio
import os
import secrets
import shutil
import signal
import subprocess
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil

from livesteer.log.etcd_client import connect
from livesteer.log.etcd_process import QUOTA_BYTES, member_folder, require_etcd
from livesteer.model.cluster import FILE_NAME, Cluster, LogPlace
from livesteer.model.errors import Unavailable
from tests import ports

_MEMBER = """
from livesteer.log import etcd_process, member
etcd_process._SETTINGS["quota-backend-bytes"] = {}
member.main()
"""


def etcd_pid(cluster: Cluster, folder: str | Path, index: int) -> int | None:
    """The etcd process of a member on this machine, if it is running."""
    home = member_folder(cluster, folder, index)
    with suppress(OSError, ValueError, psutil.Error):
        pid = int((home / "etcd.pid").read_text())
        if any(word.startswith(f"{home}/") for word in psutil.Process(pid).cmdline()):
            return pid
    return None


def free_ports(count: int) -> list[int]:
    first = ports.free_ports(count)
    return list(range(first, first + count))


async def until(check: Callable[[], Awaitable[Any]], timeout_s: float = 120) -> Any:
    async with asyncio.timeout(timeout_s):
        while not (result := await check()):
            await asyncio.sleep(0.05)
    return result


@contextmanager
def plain_etcd(folder: Path, *options: str, **credentials: str) -> Iterator[str]:
    """One etcd of the kind that a user might already have."""
    client, peer = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    client = client.replace("http", "https") if credentials else client
    urls = ["--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
    arguments = [require_etcd(), "--data-dir", str(folder / "etcd"), *urls, "--heartbeat-interval", "10", *options]
    process = subprocess.Popen([*arguments, "--election-timeout", "100"], stderr=subprocess.DEVNULL)

    async def answers() -> bool:
        etcd = connect(Cluster("", "", [], [], [], LogPlace([client], **credentials)))
        with suppress(Unavailable):
            async with etcd.session:
                return bool(await etcd.call("kv/range", {"key": b"none"}))
        return False

    try:
        asyncio.run(until(answers))
        yield client
    finally:
        process.kill()
        process.wait()


class Members:
    def __init__(self, folder: Path, count: int = 3) -> None:
        urls = [f"https://127.0.0.1:{port}" for port in free_ports(2 * count)]
        self.folder, self.all = folder, range(count)
        self.cluster = Cluster("run", secrets.token_hex(16), [], [], [], LogPlace(urls[:count], urls[count:]))
        (folder / FILE_NAME).write_bytes(msgspec.json.encode(self.cluster))
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, *indices: int, quota_bytes: int = QUOTA_BYTES) -> None:
        for index in indices:
            with open(self.folder / f"member{index}.txt", "ab") as output:
                command = [sys.executable, "-c", _MEMBER.format(quota_bytes), str(self.folder), str(index), "--verbose"]
                self.supervisors[index] = subprocess.Popen(command, stderr=output)

    def kill(self, *indices: int) -> None:
        """As if the machines stopped, all at once."""
        supervisors = [self.supervisors.pop(index) for index in indices]
        supervisors = [supervisor for supervisor in supervisors if supervisor.poll() is None]
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
        children = [child for supervisor in supervisors for child in psutil.Process(supervisor.pid).children()]
        for process in [*children, *supervisors]:
            process.kill()
        for supervisor in supervisors:
            supervisor.wait()
        for child in children:
            with suppress(psutil.NoSuchProcess):
                while child.status() != psutil.STATUS_ZOMBIE or child.num_threads() > 1:
                    psutil.wait_procs([child], timeout=0.01)

    def end(self, *indices: int) -> None:
        """As a job's end does."""
        for index in indices:
            self.supervisors[index].terminate()
        for index in indices:
            self.supervisors.pop(index).wait()

    def close(self) -> None:
        self.kill(*self.supervisors)

    def pid(self, index: int) -> int | None:
        return etcd_pid(self.cluster, self.folder, index)

    def signal(self, index: int, number: int) -> None:
        pid = self.pid(index)
        assert pid
        os.kill(pid, number)

    def disk(self, index: int) -> Path:
        return member_folder(self.cluster, self.folder, index)

    def back_up(self, index: int) -> None:
        """Copies a running member's disk as of one moment."""
        self.signal(index, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.disk(index), self.folder / f"backup{index}"], check=True)
        self.signal(index, signal.SIGCONT)

    def wipe(self, index: int) -> None:
        shutil.rmtree(self.disk(index))

    def roll_back(self, index: int) -> None:
        self.wipe(index)
        (self.folder / f"backup{index}").rename(self.disk(index))

    def said(self, index: int) -> str:
        return (self.folder / f"member{index}.txt").read_text()

    async def ask(self, index: int, method: str, request: Any = None) -> dict[str, Any]:
        """Empty if the member doesn't answer."""
        etcd = connect(self.cluster)
        try:
            call = etcd.call_one(etcd.endpoints[index], method, msgspec.json.encode(request or {}))
            async with asyncio.timeout(2):  # Python 3.11's wait_for can swallow the caller's own timeout
                return msgspec.json.decode(await call)
        except (Unavailable, TimeoutError):
            return {}
        finally:
            await etcd.close()

    async def whole(self) -> list[str]:
        """Waits until all vote, and returns their ids."""

        async def ids() -> list[str]:
            reads = [await self.ask(index, "kv/range", {"key": b"none"}) for index in self.all]
            return [read["header"]["member_id"] for read in reads] if all(reads) else []

        return await until(ids)

    async def leader(self) -> int:
        ids = await self.whole()

        async def leader_id() -> str | None:
            return (await self.ask(0, "maintenance/status")).get("leader")

        return ids.index(await until(leader_id))
