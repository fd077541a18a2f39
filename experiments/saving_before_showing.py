"""Two ways to keep a resume true to replies that nothing living remembers, built into the simulator's real gateways.

    python -m experiments.saving_before_showing [DESIGN...]

`receipts` holds a reply that shows a new command until the command's step is in the log or in the gateway's marks.
`bound` saves a step some seconds ahead, shows none beyond it, and has a resume that can ask no node wait for it.
`steps` is `bound` with no lead. The marks are a disk that every gateway can read, and whose sync takes `sync_s`.
"""

from __future__ import annotations

import asyncio
import math
import sys
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import numpy as np

from livesteer.gateway.log_server import LogServer
from livesteer.gateway.queries import Queries
from livesteer.gateway.recorder import Recorder
from livesteer.log import CommandLog
from livesteer.model.errors import Unavailable
from livesteer.wire import api
from livesteer.wire.receipts import ENTRIES
from tests.races.support import acked, answered, outcome, restart_ranks
from tests.simulator.seams import watch
from tests.simulator.world import Shape, World
from tests.support.races.fences import seen_by
from tests.support.races.schedules import Timed, run_to

LEAD_S = 3.0


class Guard:
    """One gateway's held replies, and what it has synced. `disk` outlives it."""

    def __init__(self, design, sync_s, disk):
        self.design, self.sync_s, self.disk = design, sync_s, disk
        self.recorder, self.held, self.index, self.bound, self.syncing = None, [], 0, -1, None

    def may_show(self, reply):
        if self.design == "receipts":
            return reply.index <= max(self.index, self.recorder._log.saved)
        return reply.step <= self.bound

    def look(self):
        held, self.held = self.held, []
        for reply, send in held:
            send() if self.may_show(reply) else self.held.append((reply, send))
        if not self.syncing and (news := self.news()):
            self.syncing = asyncio.ensure_future(self.sync(news))

    def news(self):
        run_state = self.recorder.run_state
        if self.design == "receipts":
            outcomes = self.recorder.receipts.ready(lambda it: it.series == ENTRIES)[1]
            return [it for it in outcomes if not it.action and it.index > self.index]
        lead = math.ceil(LEAD_S / (run_state.vitals.step_s or LEAD_S)) if self.design == "bound" else 0
        step = max([run_state.step, *[it.step for it, _ in self.held]])
        return [step + lead] if step + lead // 2 > self.bound else []

    async def sync(self, news):
        await asyncio.sleep(self.sync_s)
        self.disk += news
        if self.design == "receipts":
            self.index = news[-1].index
        else:
            self.bound = news[-1]
        self.syncing = None
        self.look()


@contextmanager
def built(design, sync_s):
    disk, respond, hear_out = [], Queries.respond, LogServer._hear_out
    guards = defaultdict(lambda: Guard(design, sync_s, disk))

    def look(recorder, _):
        guard = guards[recorder.run_state]
        guard.recorder = recorder
        guard.look()

    def holding(queries, flight, response):
        guard, send = guards[queries._run_state], flight.respond
        if type(response) is api.Reply and not guard.may_show(response):
            flight.respond = lambda it: (guard.held.append((it, lambda: send(it))), guard.look())
        respond(queries, flight, response)

    async def with_the_marks(server):
        reached, log = await hear_out(server), server._log
        if design == "receipts":
            await log.save_outcomes(log.attempt, list({it.index: it for it in disk}.values()))
            return reached
        return reached if server._recorder.run_state.is_whole else max([reached, *disk])

    with ExitStack() as stack:
        if design != "today":
            for name in ("take", "poke"):
                stack.enter_context(watch(Recorder, name, after=look))
            stack.enter_context(patch.object(Queries, "respond", holding))
            stack.enter_context(patch.object(LogServer, "_hear_out", with_the_marks))
        yield


def waits(seed, fault, **shape):
    """Of 100 probes a second, beside 4 commands a second. The probes need node 0 alone."""
    with World(Shape(gateways=3, **shape), seed) as world, ExitStack() as stack:
        world.boot()
        viewer, sender = world.user("ann", (0,)).ready(), world.user("bob", (1,)).ready()
        for tick in range(1500):
            if tick == 300:
                viewer.asked.clear()
            if tick == 600 and fault == "no log":
                stack.enter_context(patch.object(CommandLog, "save_outcomes", side_effect=Unavailable("full")))
            if tick == 600 and fault == "frozen":
                world.freeze("agent2")
            if tick >= 300 and tick % 25 == 0:
                sender.send()
            viewer.ask("probe")
            world.run(0.01)
        world.run(5)
        return [it.finished - it.began if it.reply else math.inf for it in viewer.asked]


def keeps_the_step():
    """The case of bug 31. Returns how many steps from the shown one the resume applies the command."""
    with World(Shape(toy=Timed)) as world:
        world.boot()
        user = world.user("ann").ready()
        world.run(1)
        thaws = [world.freeze(f"station{number}") for number in range(2)]
        with patch.object(CommandLog, "save_outcomes", side_effect=Unavailable("the disk is full")):
            sent = acked(world, user.send())
            world.run(0.3)
            for thaw in thaws:
                thaw()
            while not answered(world, user.ask()).reply.index:
                pass
            (shown,) = world.roles["gateway0"].recorder.receipts.ready(lambda _: True)[1]
            world.job.kill()
            world.kill("gateway0")
        world.start("gateway0")
        restart_ranks(world)
        return outcome(world, sent).step - shown.step


def follows_the_step(steps_left=1000):
    """The case of bug 452. Returns how many steps after the one that was seen the resume applies the command."""
    with World(Shape(gateways=3, lane="boundary")) as world:
        world.boot()
        run_to(world, 150)
        viewer, sender = world.user("ann", (0,)).ready(), world.user("ann's script", (2,)).ready()
        seen = [seen_by(world, viewer) for _ in range(6)][-1]
        world.job.kill()
        lost = [it for it in world.roles if it == "gateway0" or not it.startswith("gateway")]
        for name in lost:
            world.kill(name)
        sent = acked(world, sender.send())
        job = world.launch(world.jobs[0].checkpoints[0])
        job.last_step = seen + steps_left
        world.until(lambda: job.attempt, "the ranks have not resumed")
        for name in lost:
            world.start(name)
        found = outcome(world, sent)
        return found.status if found.step is None else found.step - seen


def main():
    for design in sys.argv[1:] or ("today", "receipts", "bound", "steps"):
        with built(design, 0.002):
            kept = keeps_the_step()
        with built(design, 0.002):
            print(f"{design}: steps from the one shown {kept}, steps after the one seen {follows_the_step()}")
        with built(design, 0.002):
            print(f"  the same, if the run ends 30 steps later: {follows_the_step(30)}")
        for lane, fault, sync_s in [
            ("", "", 0.002),
            ("", "", 0.02),
            ("", "no log", 0.002),
            ("", "frozen", 0.002),
            ("boundary", "", 0.002),
            ("boundary", "", 0.02),
        ]:
            found = []
            for seed in range(3):
                with built(design, sync_s):
                    found += waits(seed, fault, lane=lane, step_s=0.2, log_s=sync_s)
            p50, p99 = np.percentile(found, [50, 99], method="higher") * 1e3
            print(f"  {lane or 'frames':8} {fault:6} sync {sync_s * 1e3:2.0f} ms: p50 {p50:.1f}, p99 {p99:.1f} ms, "
                  f"{found.count(math.inf)} of {len(found)} unanswered", flush=True)  # fmt: skip


if __name__ == "__main__":
    main()
