"""One seed's trial: a random cluster and load, a spell of random faults, then healing, closing and the checks."""

from __future__ import annotations

import traceback
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import cycle
from random import Random
from typing import Any

from livesteer.model.entries import Outcome, Progress
from livesteer.model.errors import Resumed
from livesteer.wire import codec
from tests.simulator import checks
from tests.simulator.checks import require
from tests.simulator.forks import Tallying, check_tallies, tally
from tests.simulator.loop import Violation
from tests.simulator.scripts import split_history
from tests.simulator.toy import PATCHES, Checkpoint, InPlace, Lazy, Toy
from tests.simulator.users import User
from tests.simulator.world import Shape, World

HEALED_S = 12.0  # after the last fault is undone, everything must work again within this
PLAIN_SEEDS = 100  # later ones also vary the lane, the solver's ways and the kinds of query
DIRECT_SEEDS = 200  # from here on, half of the clusters with one gateway have no station
FORKING_EVERY = 4  # from there on too, such seeds close and resume again and again, with skips
DAMAGED_SEEDS = 1000  # from here on, some seeds damage the log, and half of the clusters with etcd have five gateways
Undo = Callable[[], None] | None


@dataclass
class Result:
    seed: int
    kind: str  # of the violation; empty if there was none
    detail: str
    marks: set[str]
    counts: dict[str, float]
    digest: int  # of all traffic, with its timing
    story: list[str]


def random_shape(random: Random) -> Shape:
    pick = random.choice
    nodes, step_s = pick((2, 2, 3, 3, 4, 6)), pick((0.015, 0.05, 0.05, 0.05, 0.12, 0.12, 0.3))
    return Shape(
        gateways=pick((1, 3)),
        stations=pick((1, 2, 2, 3)),
        nodes=nodes,
        ranks=nodes + pick((0, 0, 1, 2)),
        step_s=step_s,
        unevenness=pick((0.05, 0.5, 0.9)),
        move_every=pick((1, 3)),
        checkpoint_every=pick((1, 3, 10)) * max(round(0.05 / step_s), 1),
        lends=random.random() < 0.6,
        reduces=random.random() < 0.85,
        overlaps=random.random() < 0.7,
        shared_cores=random.random() < 0.3,
        cpu_s=pick((2e-6, 2e-6, 3e-5)),
        collective_s=pick((5e-5, 2e-3)),
        delay_s=pick((1e-4, 1e-3, 8e-3)),
        splitting=pick((0.0, 0.1, 0.5)),
        log_s=pick((2e-4, 3e-3, 0.015)),
        like_mpi=(nodes + round(step_s * 100)) % 2 == 1,  # not drawn, so that a seed keeps its load and faults
    )


class Trial:
    def __init__(self, world: World, random: Random, variety: Random | None = None) -> None:
        self.world, self.random, self._variety = world, random, variety
        self.faults = 0
        self._loaded = True
        self._undos: dict[int, Callable[[], None]] = {}
        self._checkpoints: list[Checkpoint] = []

    def run(self) -> None:
        world, random = self.world, self.random
        for start in [*(partial(world.start, name) for name in world.names), world.launch]:
            world.scheduler.later(random.uniform(0, 0.1), start)
        for number in range(random.randint(2, 3)):
            self._work(world.user(f"user{number}"), random.choice((0.05, 0.15, 0.3)))
        world.run(random.choice((0.11, 0.6, 0.6)))
        kinds = self._kinds()
        for _ in range(random.randint(2, 9)):
            self._inject(random.choice(kinds))
            world.run(random.expovariate(1 / random.choice((0.02, 0.5))))
        world.run(random.uniform(0, 1))
        for number in list(self._undos):
            self._undo(number)
        if not world.rolled_back:
            self._prove_life()
        else:
            world.run(1.5)
        self._close(kinds)
        if not world.rolled_back and random.random() < 0.2:
            world.mark("resume after closing")
            self._resume()
            self._prove_life()
        checks.check(world)

    def _work(self, user: User, gap_s: float) -> None:
        if not self._loaded:
            return
        random = self.random
        self.world.scheduler.later(random.expovariate(1 / gap_s), lambda: self._work(user, gap_s))
        if not user.run:
            return
        timeout_s, draw = random.choice((0.25, 1.0, 3.0)), random.random()
        first, end = sorted(random.sample(range(PATCHES + 1), 2))
        if draw < 0.6 and self._variety and self._variety.random() < 0.5:
            views = self._variety.choice((("sum",), ("sum", "probe"), ("probe", "sum", "sum"), ("sum", "census")))
            user.ask_all(views, first, end, timeout_s)
        elif draw < 0.3:
            user.ask("census", timeout_s=timeout_s)
        elif draw < 0.6:
            user.ask(random.choice(("sum", "probe")), first, end, timeout_s)
        elif draw < 0.95:
            for _ in range(random.choice((1, 1, 1, 5))):
                command = random.choice(("stir", "stir", "stir", "stir", "stir_checked", "stir_last"))
                user.send(command, first, end if random.random() < 0.9 else PATCHES + 1, timeout_s)
        elif doubted := [it for it in user.sent if it.ticket and not it.index and not it.refused]:
            self.world.mark("withdrawal")
            user.withdraw(random.choice(doubted))

    def _kinds(self) -> list[Callable[[], Undo]]:
        """A trial uses only some kinds of fault, so that each is sometimes met in quantity."""
        kinds = [self._crash, self._crash, self._freeze, self._cut, self._cut, self._reset, self._slow]
        kinds += [self._pause_node, self._crash_ranks, self._storm]
        kinds += [self._lose_log_calls] if self.world.shape.gateways > 1 else []
        kinds = self.random.sample(kinds, self.random.randint(2, len(kinds)))
        if self.world.shape.gateways == 1 and self.random.random() < 0.2:
            kinds = [kind for kind in kinds if kind != self._crash_ranks] + [self._roll_back, self._split_history]
        return kinds

    def _inject(self, kind: Callable[[], Undo]) -> None:
        self.faults += 1
        if undo := kind():
            self._undos[self.faults] = undo
            lasts_s = self.random.uniform(0, self.random.choice((0.1, 1.0, 2.5, 5.0)))
            self.world.scheduler.later(lasts_s, partial(self._undo, self.faults))

    def _undo(self, number: int) -> None:
        if number in self._undos:
            self._undos.pop(number)()

    def _host(self) -> str:
        hosts = [name.replace("agent", "node") for name in self.world.names]
        return self.random.choice(hosts + [user.name for user in self.world.users[:1]])

    def _crash(self) -> Undo:
        world, name = self.world, self.random.choice(self.world.names)
        quietly = self.random.random() < 0.3 and not name.startswith("agent")
        world.kill(name, quietly)
        mend = world.cut(name) if quietly else lambda: None
        return lambda: (mend(), world.start(name))[1]

    def _freeze(self) -> Undo:
        return self.world.freeze(self.random.choice(self.world.names))

    def _cut(self) -> Undo:
        hosts = [self._host(), self.random.choice(("*", "*", self._host()))]
        self.random.shuffle(hosts)
        return self.world.cut(*hosts, one_way=self.random.random() < 0.4)

    def _reset(self) -> Undo:
        self.world.say(f"reset the connections of {(host := self._host())}")
        return self.world.network.reset(host)

    def _slow(self) -> Undo:
        host, slow = self._host(), self.world.network.slow
        slow[host] = self.random.choice((0.03, 0.15, 0.5))
        self.world.say(f"slow {host} by {slow[host]} s")
        return lambda: slow.pop(host, None)

    def _storm(self) -> Undo:
        """More commands at once than a gateway lets one client queue."""
        user = self.random.choice(self.world.users)
        for _ in range(90 if user.run else 0):
            user.send(timeout_s=self.random.choice((0.25, 3.0)))
        return None

    def _lose_log_calls(self) -> Undo:
        self.world.say("lose calls to the log")
        self.world.log_loss = self.random.choice((0.1, 0.5))
        return lambda: setattr(self.world, "log_loss", 0.0)

    def _pause_node(self) -> Undo:
        """A rank stops, and sometimes its node's agent too."""
        rank = self.random.choice(self.world.job.ranks)
        names = [rank.process.name, rank.process.host.replace("node", "agent")][: self.random.randint(1, 2)]
        thaws = [self.world.freeze(name) for name in names]
        return lambda: [thaw() for thaw in thaws]

    def _crash_ranks(self) -> Undo:
        job = self.world.job
        if job.ranks[0].process.dead:
            return None
        self.world.say("kill the ranks")
        job.kill()
        return self._resume

    def _resume(self) -> None:
        """From the newest checkpoint or the one before, and sometimes on another number of ranks."""
        world, random = self.world, self.random
        self._checkpoints += world.job.checkpoints
        if self._checkpoints and random.random() < 0.3:
            self._checkpoints.pop()
        ranks = random.randint(1, world.shape.ranks + 1) if random.random() < 0.3 else 0
        world.mark("resume", self._checkpoints)
        world.launch(self._checkpoints[-1] if self._checkpoints else None, ranks)

    def _roll_back(self) -> Undo:
        world = self.world
        world.kill("gateway0")
        world.roll_back(max(len(world.disk.records) - self.random.choice((1, 2, 4, 1000)), 0))
        return lambda: world.start("gateway0")

    def _split_history(self) -> Undo:
        world = self.world
        if not world.users[0].run or not self._loaded:
            return None
        self._loaded = False
        world.run(0.5)
        split_history(world, f"user{len(world.users)}")
        self._loaded = True
        for user in world.users:
            self._work(user, 0.3)
        return None

    def _prove_life(self) -> None:
        """Every doubt is settled, and each client gets a whole answer and has a new command applied."""
        world = self.world
        deadline = world.now + HEALED_S
        world.run(self.random.uniform(0, 0.4))
        self._loaded = False
        self._until(world.is_whole, "some gateway can't reach all ranks", deadline)
        self._until(lambda: all(user.run for user in world.users), "a client can't connect", deadline)
        while not self._all_settled():  # a regrid ends a step's batch, so a backlog may take many steps
            applied = self._applied()
            self._until(lambda: self._all_settled() or self._applied() > applied, "a command is left", deadline)  # noqa: B023
            deadline = max(deadline, world.now + HEALED_S)
        views = ("sum", "census") if self._variety else ("census",)
        outrun = [user.run.session.seen.attempt < world.job.attempt for user in world.users]
        calls = [
            (user.ask(view, timeout_s=HEALED_S), user.send(timeout_s=HEALED_S))
            for user, view in zip(world.users, cycle(views))
        ]
        self._until(lambda: all(a.finished and s.finished for a, s in calls), "a new call has not ended", deadline)
        # A client that had last seen a later step of an earlier attempt is refused, but now it has looked again.
        calls = [
            (asked, user.send(timeout_s=HEALED_S) if behind and isinstance(sent.error, Resumed) else sent)
            for user, behind, (asked, sent) in zip(world.users, outrun, calls, strict=True)
        ]
        self._until(lambda: all(sent.outcome for _, sent in calls), "a new command has not applied", deadline)
        for asked, _ in calls:
            require(asked.reply and asked.reply.complete, "not whole", f"after healing: {asked}")
        self._until(lambda: not self._leftovers(), "a finished query has left something behind", world.now + HEALED_S)

    def _leftovers(self) -> bool:
        roles = self.world.roles.items()
        queries = [role.queries for name, role in roles if name.startswith("gateway")]
        stations = [role for name, role in roles if name.startswith("station")]
        at_gateways = any(
            it._flights.open
            or it._flights._leaders
            or it._flights._tallies._open
            or it._flights._tallies._at_boundary
            or it._parked
            or it.any_waiting
            or any(window.shares.total for window in it.admission._windows)
            or it.admission.scheduler._on_trial
            for it in queries
        )
        return at_gateways or any(it._relay._open or it._relay._holding for it in stations)

    def _applied(self) -> int:
        return self.world.job.ranks[0].steering.index

    def _all_settled(self) -> bool:
        return all(sent.outcome or sent.refused for user in self.world.users for sent in user.sent)

    def _until(self, condition: Callable[[], object], what: str, deadline: float) -> None:
        while not condition():
            require(self.world.now < deadline, "stuck", f"{what}, {HEALED_S} s after healing {self.world.job.refusal}")
            self.world.run(0.05)

    def _close(self, kinds: list[Callable[[], Undo]]) -> None:
        """End the run with commands on their way, and sometimes with one more fault."""
        world, random = self.world, self.random
        self._loaded = False
        world.job.end()
        if hurt := random.random() < 0.3:
            self._inject(random.choice([kind for kind in kinds if kind != self._crash_ranks]))
        for user in world.users:
            for _ in range(3 if user.run else 0):
                world.scheduler.later(random.uniform(0, 2 * world.shape.step_s), user.send)
        self._until(lambda: world.job.ended, "the ranks have not closed", world.now + 30)
        world.run(2 * world.shape.step_s)
        for number in list(self._undos):
            self._undo(number)
        if hurt or world.rolled_back:
            return world.run(1.0)
        self._until(self._all_settled, "a command has no outcome after closing", world.now + HEALED_S)
        unapplied = [it for user in world.users for it in user.sent if it.outcome and it.outcome.step is None]
        require(not unapplied, "lost", f"a healthy run closed without {unapplied}")
        asked = world.users[0].ask()
        self._until(lambda: asked.finished, "no last answer", world.now + HEALED_S)
        require(asked.reply and asked.reply.complete, "not whole", f"after closing: {asked}")


class HangingTrial(Trial):
    """Its first fault stops a rank, and a client that has been shown no step asks about the run as it hangs."""

    def _inject(self, kind: Callable[[], Undo]) -> None:
        super()._inject(kind if self.faults else self._hang)

    def _hang(self) -> Undo:
        world = self.world
        world.until(lambda: world.is_whole() and world.job.step > 5, "the run has not started")
        self._loaded = False  # nobody may be shown a step before a confirmed command, so let a later one be kept
        world.until(self._all_settled, "a command has no outcome")
        world.run(2 * world.shape.step_s + 1)
        world.users[0].call(lambda run: run["row"].query("census"))  # which needs a frame
        self._loaded = True
        thaw = world.freeze(self.random.choice(world.job.ranks).process.name)
        asked = world.user(f"user{len(world.users)}").ready().ask("sum", timeout_s=HEALED_S)
        world.until(lambda: asked.finished, "a query of a hung run has not ended")
        require(asked.reply and asked.reply.complete, "not whole", f"of a hung run: {asked}")
        for user in world.users:
            self._work(user, 0.3)
        return thaw


class DamagedTrial(Trial):
    """Among its faults, gateways start again on a log with a bad record, until the sound one is put back."""

    _damaged = False

    def _kinds(self) -> list[Callable[[], Undo]]:
        spared = (self._roll_back, self._split_history, self._crash_ranks)  # a refused log ends a resume for good
        return [self._damage] * 3 + [kind for kind in super()._kinds() if kind not in spared]

    def _damage(self) -> Undo:
        world, random, records = self.world, self.random, self.world.disk.records
        if self._damaged or not records:
            return None
        names = [name for name in world.names if name.startswith("gateway")]

        def restart(between: Callable[[], Undo]) -> Undo:
            for name in names:
                world.kill(name)
            result = between()
            for name in names:
                world.start(name)
            return result

        position, count = random.choice((len(records), random.randint(1, len(records)))), len(records)
        mend, self._damaged = restart(partial(world.damage, position, random.random() < 0.5)), True

        def heal() -> None:
            require(len(records) == count, "damage", "a damaged log was written to")
            self._damaged = False
            restart(mend)

        return heal


class ForkingTrial(Trial):
    """Attempts close or die under faults, and the next resumes from any checkpoint, sometimes with a skip."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self._told: list[Outcome] = []
        self._has_skipped = False

    def run(self) -> None:
        world, random = self.world, self.random
        world.boot()
        for number in range(2):
            world.user(f"user{number}").ready()
        kinds = [self._crash, self._freeze, self._cut, self._reset, self._slow]
        for _ in range(random.randint(2, 4)):
            self._load()
            world.run(world.shape.step_s * random.uniform(2, 25))
            if random.random() < 0.4:
                self._inject(random.choice(kinds))
                world.run(random.uniform(0, 0.5))
            if random.random() < 0.7:
                self._end()
            else:
                world.job.kill()
            self._loaded = False
            for number in list(self._undos):
                self._undo(number)
            world.run(random.choice((0.1, 1.5)))
            self._fork()
        furthest = max(job.step for job in world.jobs[:-1]) + 2 * world.shape.stride
        world.until(lambda: world.job.step > furthest, "the last attempt has not caught up", 120)
        self._prove_life()
        self._end()
        world.run(1.5)
        records = world.users[0].call(lambda run: run.history(0, 10_000, timeout=HEALED_S))
        world.mark("revision", any(it.outcome.revised for it in records))
        check_tallies(world.job, world.replay(world.job.step), records, self._told)
        checks.check(world)

    def _load(self) -> None:
        self._loaded = True
        for user in self.world.users:
            self._work(user, 3 * self.world.shape.step_s)
        self._keep_tallying()

    def _keep_tallying(self) -> None:
        if self._loaded:
            self._tally()
            self.world.scheduler.later(self.random.expovariate(0.7 / self.world.shape.step_s), self._keep_tallying)

    def _tally(self) -> None:
        user = self.random.choice(self.world.users)
        user.process.create_task(tally(user, Random(self.random.random()), self._told))

    def _end(self) -> None:
        world = self.world
        world.job.end()
        for send in (self._tally, self._tally, *(user.send for user in world.users)):
            world.scheduler.later(self.random.uniform(0, 2 * world.shape.step_s), send)
        self._until(lambda: world.job.ended, "the ranks have not closed", world.now + 30)

    def _fork(self) -> None:
        """Only a checkpoint that a later attempt has contradicted may be refused."""
        world, random, last = self.world, self.random, self.world.job
        own = [*last.around_closing * 2, *last.checkpoints[-2:], last.resume]
        older = [it for job in world.jobs[:-1] for it in job.around_closing]
        for checkpoint in (random.choice(older or own), random.choice(own), None)[random.random() < 0.7 :]:
            held = codec.decoder(Progress).decode(checkpoint.steering).index if checkpoint else 0
            lacking = range(held + 1, last.ranks[0].steering.index + 1)
            skip = tuple(random.sample(lacking, min(len(lacking), random.choice((0, 1, 2)))))
            # A skip changes what the tallies' checks say. Until there has been one, every outcome must be repeated.
            self._has_skipped |= bool(skip)
            revise = range(10_000 * self._has_skipped)
            job = world.launch(checkpoint, random.choice((0, 0, 1, world.shape.ranks + 1)), skip, revise)
            world.until(lambda job=job: job.refusal or all(it.steering for it in job.ranks), "no resume", 70)
            if not job.refusal:
                return world.mark("skip", skip)
            world.mark("checkpoint refused")
            foreign = not any(checkpoint is it for it in own)
            require(foreign and "contradicts" in job.refusal, "refused", f"from {checkpoint}: {job.refusal}")


def run_trial(seed: int, toy: type[Toy] = Toy, plain: bool = False, hanging: bool = False) -> Result:
    random, kind, detail = Random(seed), "", ""
    shape = replace(random_shape(random), toy=toy)
    variety = None if plain or seed < PLAIN_SEEDS else Random(-seed - 0.5)
    if variety:
        lane, toy = variety.choice(("", "boundary", "boundary", "both", "both")), variety.choice((Toy, Lazy, InPlace))
        shape = replace(shape, lane=lane, toy=toy)
        if seed >= DIRECT_SEEDS and shape.gateways == 1 and seed % 2:
            shape = replace(shape, stations=0)
    if forking := variety and seed >= DIRECT_SEEDS and not seed % FORKING_EVERY:
        shape = replace(shape, toy=Tallying, stride=variety.choice((1, 1, 7, 10)))
    damaging = variety and seed >= DAMAGED_SEEDS and seed % FORKING_EVERY == 1
    if variety and seed >= DAMAGED_SEEDS and shape.gateways == 3 and variety.random() < 0.5:
        shape = replace(shape, gateways=5)
    with World(replace(shape, lane="boundary") if hanging else shape, seed) as world:
        kind_of_trial = HangingTrial if hanging else ForkingTrial if forking else DamagedTrial if damaging else Trial
        trial = kind_of_trial(world, random, variety)
        world.say(str(world.shape))
        try:
            trial.run()
        except Violation as violation:
            kind, detail = (
                violation.kind,
                "".join(traceback.format_exception(violation.__cause__ or violation, limit=-4)),
            )
    counts = {
        "faults": trial.faults,
        "replies": sum(bool(it.reply) for user in world.users for it in user.asked),
        "acks": sum(bool(it.index) for user in world.users for it in user.sent),
        "virtual seconds": world.now - 100,
    }
    return Result(seed, kind, detail, world.marks, counts, world.network.digest, world.story)
