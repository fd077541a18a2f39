"""A seeded operator who copies, renames, starts, backs up, restores, replaces and adopts a lone gateway's run.

The commands and the log are the real ones. There are three machines. Each sees a shared disk, and its own disk at the
same path as the others see theirs. A gateway has no port, so one that is left open stands for one that is cut off.

The operator is careless about which folder is the newest, and keeps only these rules of the manual:

- `adopt` is given only in a folder that has every acked command.
- Once `adopt` or a restore has left the log's home behind, that home is not used again.
- An older copy is never put in the home's place, and a folder that was handed to another host is copied there once.

A `Reckless` operator also copies such a folder at will, and keeps a home that a restore could read.
A `Mending` one also takes the run over from any folder, and keeps every parent.
"""

from __future__ import annotations

import os
import shutil
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from random import Random
from unittest.mock import patch

from click.testing import CliRunner

from livesteer.cli import main
from livesteer.log import log_path
from livesteer.log.records import decode_record
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import Unavailable
from tests.ports import free_ports
from tests.support.launch.moving import Log

MACHINES = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
SHARED = "shared"
NAMES = ("a", "b", "c", "d", "e", "f")


@dataclass(eq=False)
class Folder:
    disk: str
    name: str
    is_handed_on: bool = False  # It is, or is a copy of, a folder whose gateway has been given another host.
    was_copied: bool = False  # since then


def commands_in(log: Path) -> list[str]:
    with reading(log) as database:
        rows = database.execute("SELECT record, position FROM records ORDER BY position")
        return [it.client for row in rows for it in decode_record(*row).decisions]


class Operator(ExitStack):
    def __init__(self, root: Path, seed: int) -> None:
        super().__init__()
        self.reached = Counter[str]()
        self.story: list[str] = []
        self._root, self._random, self._serial = root, Random(seed), count()
        self._acked: list[str] = []
        self._backups: list[Path] = []
        self._open: dict[Folder, tuple[str, Log]] = {}
        self._machine = MACHINES[0]
        for name in (SHARED, "local", *MACHINES[1:]):
            (root / name).mkdir()
        self.enter_context(patch.object(socket, "gethostname", lambda: self._machine))
        self.callback(lambda: [self._close(it) for it in list(self._open)])
        self._port = free_ports(8)
        self._home = Folder(self._random.choice([SHARED, SHARED, self._machine]), NAMES[0])
        self._folders, self._taken = [self._home], {(self._home.disk, self._home.name)}
        assert self._init(self._home, self._machine)[0]
        if self._home.disk == SHARED and self._random.random() < 0.5:
            self._copy_to(self._home, SHARED)
        assert self._ack(self._random.choice(self._folders))

    def moves(self) -> list[Callable[[Folder], None]]:
        moves = [self.start] * 4 + [self.copy] * 3 + [self.wake, self.back_up, self.replace] * 2
        return [*moves, self.rename, self.untar, self.restore, self.move, self.adopt]

    def play(self, turns: int) -> None:
        moves = self.moves()
        for _ in range(turns):
            folder = self._home if self._random.random() < 0.4 else self._random.choice(self._folders)
            self._log_in(self._random.choice(MACHINES) if folder.disk == SHARED else folder.disk)
            self._random.choice(moves)(folder)
        self._finish()

    # The operator's moves

    def start(self, folder: Folder) -> None:
        self._ack(folder)

    def wake(self, _: Folder) -> None:
        """Each gateway that was left open is sent a command."""
        for folder, (machine, log) in list(self._open.items()):
            self._log_in(machine)
            self._note("woke" if self._send(folder, log) else "fenced", folder)

    def copy(self, folder: Folder) -> None:
        if not (folder.is_handed_on and folder.was_copied):
            self._copy_to(folder, self._random.choice([SHARED, *MACHINES]))

    def rename(self, folder: Folder) -> None:
        if name := self._free_name(folder.disk):
            self._close(folder)
            path, folder.name = self._path(folder), name
            path.rename(self._path(folder))
            self._note("renamed", folder)

    def untar(self, folder: Folder) -> None:
        self._close(folder)
        shutil.copytree(self._put_aside(self._path(folder)), self._path(folder))
        self._note("put back", folder)

    def back_up(self, folder: Folder) -> None:
        if self._tool(folder, "backup", backup := self._root / f"backup{next(self._serial)}")[0]:
            assert commands_in(backup) == self._acked, "a backup succeeded, and lacks acked commands"
        self._backups += [backup] * backup.exists()

    def restore(self, folder: Folder) -> None:
        if not self._backups:
            return
        for it in list(self._open):  # `init` would find them on their ports.
            self._close(it)
        words = (self._host_for(folder), "--resume", "--from", self._random.choice(self._backups))
        is_done, said = self._init(folder, *words)
        if is_told := not is_done:
            assert "--accept-loss" in said, said
            if self._random.random() < 0.5:
                return
            assert self._init(folder, *words, "--accept-loss")[0]
        held = self._commands(folder)
        assert held == self._acked or is_told or "are dropped" in said, "a restore lost acked commands in silence"
        self._acked = held
        self._restored(folder)
        folder.is_handed_on = False
        assert self._ack(folder)

    def replace(self, folder: Folder) -> None:
        old = self._gateway(folder)
        new = self._random.choice([it for it in MACHINES if it != old])
        if self._tool(folder, "replace", old, new, *["--gone"] * self._random.randrange(2))[0]:
            self._handed_on(folder)

    def move(self, folder: Folder) -> None:
        old = self._gateway(folder)
        if self._init(folder, new := self._random.choice(MACHINES), "--resume")[0]:
            self._handed_on(folder, new != old)

    def adopt(self, folder: Folder) -> None:
        if self._commands(folder) == self._acked and self._tool(folder, "adopt")[0]:
            self._leave_others_for(folder)
            folder.is_handed_on = False

    def _finish(self) -> None:
        """Whatever has happened, the newest folder goes on after one `adopt` at most, which the refusal names."""
        folder = self._home
        self._log_in(host := self._host_for(folder))
        is_done, said = self._init(folder, host, "--resume")
        if not is_done:
            assert "`livesteer adopt`" in said and self._tool(folder, "adopt")[0]
            assert self._init(folder, host, "--resume")[0]
        assert self._ack(folder)

    # Gateways

    def _ack(self, folder: Folder) -> bool:
        if folder.disk not in (SHARED, host := self._gateway(folder)):
            return False
        self._close(folder)
        self._log_in(host)
        self._open[folder] = host, Log(self._path(folder))
        was_home, is_acked = folder is self._home, self._send(folder, self._open[folder][1])
        self._note("refused" if not is_acked else "acked" if was_home else "took over", folder)
        if not is_acked or self._random.random() < 0.6:
            self._close(folder)
        folder.is_handed_on &= not is_acked
        return is_acked

    def _send(self, folder: Folder, log: Log) -> bool:
        try:
            index = log.ack(client=(name := f"command{next(self._serial)}"))
        except Unavailable as error:
            self.story.append(f"    {error}")
            return False
        self._acked.append(name)
        assert index == len(self._acked) and self._commands(folder) == self._acked, "the run has forked"
        self._home = folder
        return True

    def _close(self, folder: Folder) -> None:
        if folder in self._open:
            here, (machine, log) = self._machine, self._open.pop(folder)
            self._log_in(machine)
            log.__exit__()
            self._log_in(here)

    # Folders

    def _handed_on(self, folder: Folder, has_moved: bool = True) -> None:
        assert self._commands(folder) == self._acked, "the gateway was moved with an older log"
        self._home = folder
        if has_moved:
            folder.is_handed_on, folder.was_copied = True, False

    def _restored(self, folder: Folder) -> None:
        self._leave_others_for(folder)

    def _leave_others_for(self, folder: Folder) -> None:
        """Discards the earlier home, and the folders that had been handed to a host."""
        for other in [it for it in self._folders if it is not folder and (it is self._home or it.is_handed_on)]:
            self._close(other)
            self._put_aside(self._path(other))
            self._folders.remove(other)
        self._home = folder

    def _copy_to(self, folder: Folder, disk: str) -> None:
        if name := self._free_name(disk, folder.name):
            self._folders.append(copy := Folder(disk, name, folder.is_handed_on, was_copied=True))
            shutil.copytree(self._path(folder), self._path(copy))
            folder.was_copied = True
            self._note(f"copied to {disk}/{name}", folder)

    def _free_name(self, disk: str, *wanted: str) -> str:
        name = next((it for it in (*wanted, *NAMES) if (disk, it) not in self._taken), "")
        self._taken.add((disk, name))
        return name

    def _put_aside(self, path: Path) -> Path:
        return path.rename(self._root / f"aside{next(self._serial)}")

    def _log_in(self, machine: str) -> None:
        os.rename(self._root / "local", self._root / self._machine)
        os.rename(self._root / machine, self._root / "local")
        self._machine = machine

    def _path(self, folder: Folder) -> Path:
        return self._root / ("local" if folder.disk == self._machine else folder.disk) / folder.name

    def _gateway(self, folder: Folder) -> str:
        return load_cluster(self._path(folder)).layout.hosts["gateway"][0]

    def _host_for(self, folder: Folder) -> str:
        return self._random.choice(MACHINES) if folder.disk == SHARED else folder.disk

    def _commands(self, folder: Folder) -> list[str]:
        cluster = load_cluster(path := self._path(folder))
        logs = [log_path(cluster, path / "runs" / cluster.run_id / "gateway0"), seed_path(path, cluster)]
        return next((commands_in(it) for it in logs if it.exists()), [])

    def _init(self, folder: Folder, host: str, *words: object) -> tuple[bool, str]:
        places = "--nodes", "localhost", "--port", self._port, "--gateway-hosts", host
        return self._tool(folder, "init", *words, *places)

    def _tool(self, folder: Folder, *words: object) -> tuple[bool, str]:
        result = CliRunner().invoke(main, list(map(str, [*words, "--dir", self._path(folder)])))
        assert result.exit_code == 0 or result.output.startswith("Error: "), (result.output, result.exception)
        kind = "restore" if "--from" in words else words[0]
        self._note(f"{kind} {'refused' if result.exit_code else 'done'}", folder)
        self.story.append(f"    {' '.join(map(str, words))}: {result.output[:400]}")
        return not result.exit_code, result.output

    def _note(self, event: str, folder: Folder) -> None:
        self.reached[event] += 1
        self.story.append(f"on {self._machine}, in {folder.disk}/{folder.name}: {event}")


class Reckless(Operator):
    def __init__(self, root: Path, seed: int) -> None:
        self._sources: dict[Path, tuple[Folder, str]] = {}
        super().__init__(root, seed)

    def copy(self, folder: Folder) -> None:
        self._copy_to(folder, self._random.choice([SHARED, *MACHINES]))

    def back_up(self, folder: Folder) -> None:
        """Only the newest backup is kept."""
        super().back_up(folder)
        del self._backups[:-1]
        if self._backups and self._backups[0] not in self._sources:
            self._sources = {self._backups[0]: (folder, folder.name)}

    def _restored(self, folder: Folder) -> None:
        old = self._home
        is_read = (old, old.name) in self._sources.values() and old.disk == SHARED and not old.is_handed_on
        if is_read and old is not folder:
            self._note("kept the old home", old)
            self._home = folder
        self._leave_others_for(folder)


class Mending(Operator):
    def moves(self) -> list[Callable[[Folder], None]]:
        return [*super().moves(), *[self.take_over] * 5]

    def take_over(self, folder: Folder) -> None:
        """A gateway that was left open stays so. As after `init`, the new folder is started before it is copied."""
        if folder.disk not in (SHARED, self._gateway(folder)):
            return
        name = self._free_name(folder.disk, f"branch{next(self._serial)}")
        if self._tool(folder, "branch", self._path(new := Folder(folder.disk, name)), "--take-over")[0]:
            assert self._commands(new) == self._acked, "a take-over lost acked commands"
            self._folders.append(new)
            assert self._ack(new)
