"""Looking after a run on a cluster: spares take the places of lost hosts, and the simulation is started again.

1. A start has ended well only if its attempt has closed, by the folder or by the status, and its command gave 0.
2. One that has not closed is a death, whatever its launcher's status, unless `tend` itself has been told to end.
3. Ranks are killed only once one is known to have died, or a node is lost by the rules of losses.py.
4. Every long wait says what it is for.
"""

from __future__ import annotations

import asyncio
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING

import psutil

from livesteer.launch import family, slurm, topology
from livesteer.launch.claims import Claims
from livesteer.launch.collecting import wait_until_saved
from livesteer.launch.folder import LaunchError
from livesteer.launch.losses import ROUND_S, STEPPING, Answer, Losses, Prober, can_tell, free_port, to_probe
from livesteer.launch.pulse import read_pulse
from livesteer.launch.restarts import SURVIVORS_S, Restarts, StatusWatch, is_a_death
from livesteer.launch.sentinel import Sentinel
from livesteer.launch.supervisor import describe_exit
from livesteer.launch.system import WARNING_SIGNALS
from livesteer.log import home
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import SteeringError
from livesteer.rank.log.takeover import attempt_in, closed_file, started_file

if TYPE_CHECKING:
    from livesteer.wire.api import Status

END_S = 1.0  # for a launcher to end its ranks, before it is killed
_NEWS_S = 2.0  # for the status to name a node that has just fallen silent
_VERDICT_S = 30.0  # for a gateway to say whether the attempt has closed, if the folder can't
_REMARK_S = 30.0  # after which a wait is explained
_POLL_S = 0.05


class Tender:
    """The loop of `livesteer tend`, which watches the hosts and the solver's launcher."""

    def __init__(self, folder: Path, watch: StatusWatch, lost_s: float, say: Callable[[str], None]) -> None:
        self._folder = folder
        self._cluster = load_cluster(folder)
        self._watch = watch
        self._losses = Losses(lost_s)
        self._prober = Prober()
        self._say = say
        self._said: set[str] = set()
        self._ending = 0  # the signal that has told it to
        self._heirs: dict[str, str] = {}  # The spare that has a silent node's other roles gets its ranks too.
        self._before = (0, 0)  # what the folder showed of the newest attempt, before this start
        self._has_begun = self._has_closed = False
        self._has_heard_gateway = False
        self._solver: subprocess.Popen[bytes] | None = None

    async def serve(self, command: Sequence[str], restarts: Restarts) -> int:
        """The command's last status. With no command, it replaces hosts until a signal."""
        sentinels = Sentinel(), Sentinel(is_apart=False)
        for number in (signal.SIGINT, signal.SIGTERM, *WARNING_SIGNALS):
            asyncio.get_running_loop().add_signal_handler(number, self._signalled, number, *sentinels)
        try:
            await self._look(None)
            while not command and not self._ending:
                await self._mend(is_idle=False)
            return await self._keep_running(command, restarts) if command else 0
        finally:
            for sentinel in sentinels:
                sentinel.close()

    def _signalled(self, number: int, of_job: Sentinel, of_group: Sentinel) -> None:
        """A signal to the whole job has reached the command already, and so has Ctrl-C if it is in this group."""
        to_job, to_group, is_warning = of_job.has_had(number), of_group.has_had(number), number in WARNING_SIGNALS
        if (solver := self._solver) and solver.poll() is None:
            is_news = not (to_job or (to_group and os.getpgid(solver.pid) == os.getpgrp()))
            if self._ending and number == signal.SIGINT:
                family.send(_family(solver), signal.SIGKILL)
            elif is_news and is_warning:
                solver.send_signal(number)
            elif is_news and not self._ending and not slurm.end_step_of(solver.pid):
                solver.terminate()
        self._ending = self._ending or number * (not is_warning)

    async def _keep_running(self, command: Sequence[str], restarts: Restarts) -> int:
        while not self._ending:
            self._before = self._begun()
            self._has_begun = self._has_closed = False
            self._said.clear()
            await asyncio.to_thread(self._watch.expect_attempt, self._before[0])
            if self._ending:
                break
            environment = os.environ | restarts.env | {"LIVESTEER_DIR": str(self._folder)}
            solver = self._solver = subprocess.Popen(command, env=environment)
            mending = asyncio.create_task(self._mend_until_a_node_is_lost())
            code = await self._follow(solver, mending)
            await _end(solver)
            self._solver = None
            if code is not None and await self._is_over(code):
                return code or await self._collect()
            if self._ending:
                self._say("The simulation has ended without closing its run.")
                return solver.returncode or -self._ending
            if code and not restarts.count_max:
                return code
            how = describe_exit(code) if code else "ended without closing its run"
            loss = await mending
            restarts.take(loss or ("a rank has died" if code is None else f"the simulation {how}"))
            await self._mend_between_attempts(0.0 if loss else _NEWS_S)
        return -self._ending

    async def _follow(self, solver: subprocess.Popen[bytes], mending: asyncio.Task[str]) -> int | None:
        """Its status, or None if it is to be ended. Ranks that have been told to end are left to save."""
        waits_for, since, looked, whole_at = "", 0.0, 0.0, time.monotonic()
        while solver.poll() is None and not mending.done() and (self._ending or not self._watch.survivors_hang):
            await asyncio.sleep(_POLL_S)
            if (now := time.monotonic()) > looked + ROUND_S:
                looked = now
                self._read_record()
                if self._has_begun or self._ending or not family.lacks_a_rank(_family(solver)):
                    whole_at = now
                elif now > whole_at + SURVIVORS_S:
                    break
            if waits_for != (waits_for := self._waits_for()):
                since = now
            if waits_for and now > since + (_NEWS_S if self._ending else _REMARK_S):
                self._say_once(f"Waiting for {waits_for}.")
        return solver.returncode

    def _waits_for(self) -> str:
        if self._ending:
            return "the simulation to end; SIGINT now kills it"
        if self._has_closed:
            return "the command to exit, since its run has closed"
        if not self._watch.state:
            return "a gateway to answer, without which a dead rank or a lost node can't be told"
        if not self._has_begun:
            return "the simulation to attach; if a rank has died before that, end the command"
        return "" if self._watch.state in STEPPING else f"a step, as the run is {self._watch.state}"

    def _begun(self) -> tuple[int, int]:
        """The folder's newest attempt, and when that was noted. A number alone recurs if the log has gone back."""
        path = started_file(self._folder, self._cluster.run_id)
        with suppress(OSError):
            noted_at = path.stat().st_mtime_ns
            return attempt_in(path), noted_at
        return 0, 0

    def _read_record(self) -> bool:
        """Returns whether the ranks use this folder. If they have a copy, only the status tells of their attempt."""
        begun, _ = noted = self._begun()
        closed = attempt_in(closed_file(self._folder, self._cluster.run_id))
        if is_here := bool(begun) and noted != self._before:
            self._watch.claim(begun)
        state = self._watch.state
        self._has_begun |= is_here or state not in ("", "waiting")
        stands = self._has_closed and state in ("", "waiting") and not is_here  # A process may attach again.
        self._has_closed = stands or state == "ended" or (is_here and closed == begun)
        return is_here

    async def _is_over(self, code: int) -> bool:
        """Whether the attempt has closed, and no rank has died since."""
        began = time.monotonic()
        while not ((is_here := self._read_record()) and code) and not self._has_closed and self._watch.state != "dead":
            waited_s, is_untold = time.monotonic() - began, not is_here and self._watch.state in ("", "unreachable")
            if waited_s > _VERDICT_S:
                raise LaunchError("the command has ended, and no gateway can say whether its run has closed")
            if waited_s > _NEWS_S and (code or self._ending or not is_untold):
                break
            await asyncio.sleep(_POLL_S)
        is_signalled = code == signal.SIGTERM or not is_a_death(code)  # MPICH gives a signal's bare number.
        if code and is_signalled and not (self._has_closed or self._ending):
            await asyncio.sleep(_NEWS_S - (time.monotonic() - began))  # A job's end may reach the ranks before us.
        return self._has_closed and (is_signalled or bool(self._ending))

    async def _collect(self) -> int:
        """The roles may be ended once this has returned."""
        from livesteer.client import connect

        def pause() -> bool:
            time.sleep(2 * _POLL_S)
            return self._watch.is_saved

        if self._watch.is_saved:  # If the whole job has been told to end, the roles may be gone by now.
            return 0
        unsaved = await asyncio.to_thread(wait_until_saved, partial(connect, self._folder), pause)
        unsaved = [] if self._watch.is_saved else unsaved
        for sentence in unsaved:
            self._say(f"Error: {sentence}")
        return int(bool(unsaved))

    async def _mend_until_a_node_is_lost(self) -> str:
        nodes = self._cluster.nodes
        while self._solver:
            lost = await self._mend(is_idle=False)
            if self._watch.state not in STEPPING:  # A person may have replaced one.
                lost += [it for it in nodes if nodes != self._cluster.nodes and it not in self._cluster.nodes]
            if lost:
                return f"{lost[0]} is lost"
        return ""

    async def _mend_between_attempts(self, least_s: float) -> None:
        """Until every node is sound, so that no restart is spent on one that is about to be found lost."""
        for rounds in count(1):
            lacking = await self._mend(is_idle=True)
            if stuck := [it for it in lacking if it in self._cluster.nodes and not self._spare_for(it)]:
                raise LaunchError(f"{stuck[-1]} is lost, and no spare is left; resume the run on other hosts")
            doubted = list(filter(self._losses.is_in_doubt, self._cluster.nodes))
            if (rounds * ROUND_S >= least_s and not doubted) or self._ending:
                return
            if rounds * ROUND_S > _REMARK_S:
                self._say_once(f"Waiting for {doubted[0]} to answer or be replaced, before the next start.")

    async def _mend(self, is_idle: bool) -> list[str]:
        """One round. Returns the nodes that were found to be lost, whether they could be replaced or not."""
        await asyncio.gather(self._look(self._watch.status), asyncio.sleep(ROUND_S))
        cluster = self._cluster
        has_spare = all(map(self._spare_for, self._losses.silent_nodes(cluster)))
        lost = self._losses.lost(cluster, self._watch.status, is_idle, self._has_closed, has_spare)
        for host in self._losses.silent_nodes(cluster) if not (is_idle or can_tell(self._watch.status)) else ():
            if len(topology.slots_on(cluster, host)) > 1:
                await self._replace(host, with_node=False)
        now = asyncio.get_running_loop().time
        for host in list(lost):
            began = now()
            if host in lost:
                await self._replace(host)
            if now() > began + ROUND_S:  # It waited for a quorum, so other hosts may have returned.
                await self._look(self._watch.status)
                lost = [it for it in lost if self._losses.is_in_doubt(it) or not topology.slots_on(self._cluster, it)]
        return [host for host in lost if host in cluster.nodes]

    async def _look(self, status: Status | None) -> None:
        self._has_heard_gateway |= status is not None
        with suppress(SteeringError):
            self._cluster = load_cluster(self._folder)  # A person may have replaced a host.
        ports, pulse = to_probe(self._cluster, status), read_pulse(self._folder, self._cluster.nodes[0])
        answers = await asyncio.gather(*(self._ask(*it) for it in ports.values()))
        has_heir = not self._heirs.keys().isdisjoint(self._cluster.nodes)
        self._losses.take_round(self._cluster, status, dict(zip(ports, answers, strict=True)), has_heir, pulse)

    async def _ask(self, address: str, port: int) -> Answer:
        asking = asyncio.create_task(self._prober.ask(address, port))
        if (await asyncio.wait([asking], timeout=ROUND_S / 10))[0] or not (free := free_port(self._cluster, address)):
            return await asking
        answer, of_kernel = await asyncio.gather(asking, self._prober.ask(address, free))
        return Answer.ACCEPTED if answer is Answer.NONE and of_kernel is not Answer.NONE else answer

    def _spare_for(self, host: str) -> str | None:
        heir = self._heirs.get(host)
        is_fit = heir and topology.slots_on(self._cluster, heir) and heir not in self._cluster.nodes
        return heir if is_fit else self._losses.spare(self._cluster)

    async def _replace(self, host: str, with_node: bool = True) -> None:
        news = f"{host} is lost" if with_node else f"{host} is silent"
        if not (spare := self._spare_for(host)):
            return self._say_once(f"{news}, and no spare is left.")
        try:
            if topology.has_lone_gateway(self._cluster, host):
                self._losses.passed_over.add(spare)
                await topology.check_spare_has(self._folder, self._cluster, spare)
                self._losses.passed_over.remove(spare)
            with Claims() as claims:
                claims.folder(self._folder)
                is_heir = host in self._heirs.values()  # A spare has this folder.
                if topology.has_lone_gateway(self._cluster, host) and not is_heir:
                    # One that has served, and has never used this folder, ran in a copy. Others may never have started.
                    home.check_is_newest(self._folder, self._cluster, doubts_unused=self._has_heard_gateway)
                await topology.replace_host(self._folder, host, spare, with_node=with_node)
            self._cluster = load_cluster(self._folder)
        except (SteeringError, OSError) as error:
            return self._say_once(f"{news}, and can't be replaced yet: {error}")
        self._heirs |= {lost: spare for lost, heir in self._heirs.items() if heir == host} | {host: spare}
        self._losses.expect_roles(spare)
        self._say(f"{news}, and {spare} has taken its {'place' if with_node else 'steering roles'}.")

    def _say_once(self, text: str) -> None:
        if text not in self._said:
            self._said.add(text)
            self._say(text)


def _family(solver: subprocess.Popen[bytes]) -> list[psutil.Process]:
    if solver.poll() is not None:
        return []
    launcher = psutil.Process(solver.pid)
    return [launcher, *launcher.children(recursive=True)]


async def _end(solver: subprocess.Popen[bytes]) -> None:
    """srun answers SIGTERM by killing its ranks. An mpiexec's helpers kill theirs when they lose it."""
    if not (processes := _family(solver)):
        return
    solver.terminate()
    for _ in range(round(END_S / _POLL_S)):
        if solver.poll() is None:
            await asyncio.sleep(_POLL_S)
    family.send(processes, signal.SIGKILL)
    solver.wait()
