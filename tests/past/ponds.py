"""A toy for what-ifs, whose pond has a closed form: at each step it rises by the inflow that was set before."""

from __future__ import annotations

import shutil

import livesteer
from livesteer.log import CommandLog
from livesteer.log.branch import Wish, check, cut
from livesteer.log.memory import MemoryStore
from livesteer.log.script import WholeLog
from tests.simulator.world import Shape
from tests.support.past.records import do
from tests.support.simulator.tracks import Sea
from tests.support.taking_over import branch_record

DEPTH = "pond", "depth"
SHUT = [("pond", "set", {"inflow": 0.0})]


class Depth(livesteer.View):
    def evaluate(self, pieces, args):
        return pieces.values["water"]

    def merge(self, partials, args):
        return max(partials)


class Pond(Sea):
    def declare(self):
        super().declare()
        self.pond = self.steering.parameters("pond", **{it: livesteer.Param(0.0) for it in ("water", "inflow", "gate")})
        self.pond.view("depth", f"{__name__}:Depth")

    def between_steps(self):
        super().between_steps()
        self.pond["water"] += self.pond["inflow"]


class Failing(Pond):
    """It dies just after `attach`."""

    def declare(self):
        self.process.sleep(1000)


POND = Shape(toy=Pond)


def pour(user, **values):
    return do(user, "command_all", [("pond", "set", {name: float(it) for name, it in values.items()})])


def water(job):
    return job.ranks[0].pond["water"]


def reach(world, step):
    world.until(lambda: world.is_whole() and world.job.step >= step, f"step {step} has not come", 60)


def end(world):
    world.job.end()
    world.until(lambda: world.job.ended, "no end")


def gateways(world):
    return [it for it in world.names if it.startswith("gateway")]


def leave_only_gateways(world):
    """As after the job, when the roles are started alone."""
    for name in world.names:
        world.kill(name)
    for name in [it for it in world.names if "agent" not in it]:
        world.start(name)
    world.run(2.5)


def branch(world, skip=(), **wished):
    """Ends the job, and makes the log a branch's."""

    async def begin(_):
        run_id, wish = world.cluster.run_id, Wish(skip, **wished)
        last = (past := WholeLog(run_id, world.disk.records).past()).last(wish)
        check(past, wish)
        world.disk.records[:], world.disk.snapshot = cut(world.disk.records, run_id, last), None
        world.disk.records.append(
            branch_record(WholeLog(run_id, world.disk.records), wish, f"what-if{len(world.jobs)}", past)
        )

    _start_afresh(world, begin)


def restore(world, position):
    """Ends the job, and goes back to a backup of the log."""
    _start_afresh(world, lambda log: log.begin_epoch(world.job.attempt), position)


def _start_afresh(world, change, position=None):
    world.job.kill()
    world.run(1.5)
    for name in world.names:
        world.kill(name)
    for node in world.cluster.nodes:
        shutil.rmtree(world.cluster.node_dir(node))
    if position:
        world.roll_back(position)

    async def fork():
        log = await CommandLog.open(MemoryStore(world.disk, lambda: 1e-3), world.cluster.run_id)
        await change(log)
        await log.close()

    task = world.new_process("branching", "log").create_task(fork())
    world.until(task.done, "no branch")
    task.result()
    for name in world.names:
        world.start(name)


def resume(world, checkpoint, ranks=0, skip=(), revise=()):
    world.launch(checkpoint, ranks, skip=skip, revise=revise)
    world.until(world.is_whole, "no resume", 60)
    return world.user(f"user{len(world.users)}").ready()
