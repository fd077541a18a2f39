"""One seed's trial of a generated solver: it ends, dies and resumes under a stream of commands, from any checkpoint.

Whatever happens, each attempt and each replay must have the states that the history implies (reference.py), or be
refused for a stated reason with the history unchanged. The cure that a refusal names must work.
"""

from __future__ import annotations

import re
import traceback
from dataclasses import replace
from random import Random
from typing import Any
from unittest.mock import patch

from livesteer.log.script import WholeLog
from livesteer.model.entries import RAN, Outcome, Progress
from livesteer.model.errors import Ended
from livesteer.wire import codec
from livesteer.wire.api import Record
from tests.simulator.checks import require
from tests.simulator.loop import Violation
from tests.simulator.one_call import FORMS, OneCallProgram
from tests.simulator.program_jobs import Generated, Launch, ask, steer, steer_in_a_burst
from tests.simulator.programs import Program, State
from tests.simulator.reference import describe, expected_states
from tests.simulator.toy import PATCHES, Checkpoint, Job
from tests.simulator.trial import HEALED_S, Result, Trial, Undo, random_shape
from tests.simulator.world import World

_CLOSING = re.compile(r"close\(\) applied the commands \[(.*?)\] after step (\d+)")
_REPLAYS_MAX = 6  # of checkpoints, at the end of a trial
_AIMLESS = 1 << 60  # the last step of a job that has not been told to end


class ProgramTrial(Trial):
    def __init__(self, world: World, random: Random, launch: Launch) -> None:
        super().__init__(world, random)
        self._launch = launch
        self._told: list[Outcome] = []
        self._replies: list[Any] = []
        self._loaded = False
        self._has_skipped = False
        self._resizing = random.random() < 0.4  # Attempts and replays may have other numbers of ranks.
        self._skipping = random.random() < 0.5
        self._last_share = random.choice((0.0, 0.5, 1.0, 1.0))  # of attempts that pass `last`

    def run(self) -> None:
        world, random = self.world, self.random
        self._draw_launch(self._last_share)
        world.boot()
        for number in range(2):
            world.user(f"user{number}").ready()
        self._keep_steering()
        for _ in range(random.randint(1, 4)):
            self._live()
            self._resume_somehow()
        self._catch_up()
        self._end()
        self._settle()
        self._check_job(world.job, healthy=True)
        self._check_told()
        self._check_replies()
        self._check_replays()
        self._mark_outcomes()

    # The attempts.

    def _keep_steering(self) -> None:
        if self._loaded:
            self._steer()
        self.world.scheduler.later(self.random.expovariate(1 / self.world.shape.step_s), self._keep_steering)

    def _steer(self) -> None:
        user = self.random.choice(self.world.users)
        is_burst = isinstance(self._launch.program, OneCallProgram) and self.random.random() < 0.3
        user.process.create_task(
            (steer_in_a_burst if is_burst else steer)(user, Random(self.random.random()), self._told)
        )
        if self.random.random() < 0.2:
            user.process.create_task(ask(user, self._replies))

    def _live(self) -> None:
        """Let the present attempt run for a while, perhaps under a fault, and then end or die."""
        world, random, job = self.world, self.random, self.world.job
        before = self._history()
        self._loaded = True
        world.scheduler.run(world.shape.step_s * random.uniform(1, 30), lambda: job.ended)
        if hurt := random.random() < 0.3:
            self._inject(random.choice([self._crash, self._freeze, self._cut, self._reset, self._slow]))
            world.run(random.uniform(0, 0.5))
        if not job.ended and random.random() < 0.1:
            hurt = True
            self._inject(self._black_out)
            self._end()
            world.mark("ended in a blackout")
        elif random.random() < 0.7:
            self._end()
        elif not job.ended:
            world.mark("kill")
            job.kill()
        self._settle()
        if job.refusal:
            self._check_refusal(job, before)
        elif job.ended:
            self._check_job(job, healthy=not hurt)

    def _end(self) -> None:
        """Some commands race the end."""
        world, job = self.world, self.world.job
        if job.last_step == _AIMLESS:
            job.end()
        for _ in range(4):
            world.scheduler.later(self.random.uniform(0, 1.5 * world.shape.step_s), self._steer)
        self._until(lambda: job.ended, "the ranks have not closed", world.now + 60)

    def _black_out(self) -> Undo:
        """With every gateway dead, the ranks end on what has reached their nodes, and only checkpoints say so."""
        names = [name for name in self.world.names if name.startswith("gateway")]
        for name in names:
            self.world.kill(name)
        return lambda: [self.world.start(name) for name in names]

    def _settle(self) -> None:
        self._loaded = False
        for number in list(self._undos):
            self._undo(number)
        self.world.run(2.0)

    def _resume_somehow(self) -> None:
        """Only a checkpoint that a later attempt has contradicted may be refused."""
        world, random, last = self.world, self.random, self.world.job
        own = [*last.around_closing * 3, *last.checkpoints[-3:], last.resume]
        for checkpoint in (random.choice([None, *self._checkpoints_so_far()]), random.choice(own), None):
            if checkpoint not in own and random.random() < 0.5:
                continue
            lacking = range(_index_of(checkpoint) + 1, max([it.index for it in self._told], default=0) + 1)
            skip = random.sample(lacking, min(len(lacking), random.choice((0, 1, 2, 6)) * self._skipping))
            if self._start(checkpoint, tuple(skip)):
                return
            may_be_stale = last.refusal or not any(checkpoint is it for it in own)
            require(may_be_stale, "refused", f"the last attempt's own checkpoint was refused: {world.job.refusal}")
        require(self._start(None), "refused", f"a start from the beginning was refused: {world.job.refusal}")

    def _start(self, checkpoint: Checkpoint | None, skip: tuple[int, ...] = (), last_step: int = _AIMLESS) -> bool:
        """Returns whether `attach` has accepted the checkpoint."""
        world, before = self.world, self._history()
        world.job.kill()
        self._draw_launch(self._last_share)
        job = world.launch(checkpoint, self._draw_ranks(), skip)
        self._may_revise = bool(
            (it := WholeLog(world.cluster.run_id, world.disk.records).state.branching) and it.revisable
        )
        job.last_step = last_step
        world.until(lambda: job.refusal or all(it.steering for it in job.ranks), "no resume", 70)
        if job.attempt:
            world.mark("resume")
            world.mark("skip", skip)
            self._has_skipped |= bool(skip)
            return True
        world.mark("checkpoint refused")
        require("contradicts" in job.refusal, "refused", job.refusal)
        require(self._history() == before, "refused", f"the history was changed by a refused start: {job.refusal}")
        return False

    def _draw_launch(self, last_share: float) -> None:
        """A log that was written with one form of a step's end is resumed and replayed with the others."""
        launch = self._launch
        launch.names_last = self.random.random() < last_share
        if isinstance(launch.program, OneCallProgram):
            before, launch.form = launch.form, self.random.choice(FORMS)
            self.world.mark(f"{before}, then {launch.form}", self.world.jobs)

    def _draw_ranks(self) -> int:
        ranks = self.world.shape.ranks
        return self.random.choice((1, ranks, ranks + 1)) if self._resizing else ranks

    def _catch_up(self) -> None:
        """Take the cure for each refusal, until an attempt has got further than any other."""
        world = self.world
        furthest = max(job.step for job in world.jobs[:-1]) + 3 * world.shape.stride
        while True:
            job, before = world.job, self._history()
            world.until(lambda job=job: job.ended or job.step > furthest, "the attempt has not caught up", 200)
            if not job.ended:
                self._loaded = True
                return world.run(world.shape.step_s * self.random.uniform(0, 10))
            self._settle()
            self._check_refusal(job, before)
            self._cure(job)

    def _cure(self, refused: Job) -> None:
        world, checkpoint, skip = self.world, refused.resume, ()
        closing = _CLOSING.search(refused.refusal)
        if self._skipping and self.random.random() < 0.3:
            world.mark("closing cured by skip")
            skip = tuple(map(int, closing[1].split(",")))
        else:
            require(self._start(checkpoint, last_step=int(closing[2])), "cure", world.job.refusal)
            self._end()
            self._settle()
            if world.job.refusal:
                return
            world.mark("closing repeated")
            self._check_job(world.job, healthy=True)
            checkpoint = world.job.around_closing[1]
        require(self._start(checkpoint, skip), "cure", f"after {refused.refusal}: {world.job.refusal}")

    # The checks.

    def _history(self) -> list[Record]:
        return list(self.world.users[0].call(lambda run: run.history(0, 10_000, timeout=HEALED_S)))

    def _checkpoints_so_far(self) -> list[Checkpoint]:
        return [it for job in self.world.jobs for it in (*job.checkpoints, *job.around_closing)]

    def _check_refusal(self, job: Job, before: list[Record]) -> None:
        """Only a closing may stop an attempt. It changes no outcome, unless it is a branch that is still repeating."""
        require(_CLOSING.search(job.refusal), "refused", job.refusal)
        self.world.mark("closing not passed")
        if not self._may_revise:
            now = {_name(it): _verdict(it.outcome) for it in self._history() if it.outcome}
            for it in before:
                if it.outcome and it.outcome.status in RAN:
                    require(now[_name(it)] == _verdict(it.outcome), "refused", f"{it} became {now[_name(it)]}")

    def _check_job(self, job: Job, healthy: bool) -> None:
        """For one that has closed. If it was hurt, the log may lack the outcomes that only its checkpoint has."""
        world, records = self.world, self._history()
        index = job.ranks[0].steering._commands.index
        unsaved = [it for it in records if it.index <= index and not it.outcome]
        require(not (healthy and unsaved), "lost", f"a healthy run has closed without saving {unsaved}")
        if not healthy:
            return
        self._require_states(job, records)
        has_boundary = (job.step, False) in job.ranks[0].trace
        closings = [it for it in records if it.outcome and it.outcome.closing and it.outcome.step == job.step]
        if all(job.step > it.step for it in world.jobs[:-1]):
            left = [it.index for it in records if it.index > index]
            require(not left, "lost", f"a healthy run has ended without commands {left}")
            require(not (closings and job.ranks[0].names_last), "closing", "the last apply has left work for close")
        if job.ranks[0].names_last and has_boundary and not closings:
            self._require_last_step_shown(job)

    def _require_last_step_shown(self, job: Job) -> None:
        reply = self.world.user(f"user{len(self.world.users)}").call(lambda run: run["row"].sum("level"))
        self.world.users.pop()
        level = _level(job, job.step)
        shown = reply.step, reply.value, reply.ended
        require(shown == (job.step, level, True), "last step", f"{reply!r} should be {level} at step {job.step}")
        self.world.mark("last step shown")

    def _require_states(self, job: Job, records: list[Record]) -> None:
        steps = list(range(0, job.step + 1, self.world.shape.stride))
        expected = expected_states(self._launch.program, records, steps)
        for moment in job.ranks[0].trace:
            found, right = _merged(job, moment), expected[moment]
            wrong = {key: (found.get(key), value) for key, value in right.items() if found.get(key) != value}
            if wrong:
                for record in records:
                    self.world.say(describe(record))
                what = "a replay" if job.replays else f"attempt {job.attempt}"
                raise Violation("state", f"at (step, closed) {moment}, {what} has (found, right) {wrong}")

    def _check_told(self) -> None:
        """What a client was told stands, unless a skip came first. A refusal stands even then, except a cancel's."""
        records = [it for it in self._history() if it.outcome and not it.outcome.action]
        final = {it.index: it.outcome for it in records}
        first_skip = min([it.index for it in records if it.outcome.status == "skipped"], default=_AIMLESS)
        retried = {it.index for it in records if it.command.name == "cancel" and it.index > first_skip}
        for told in self._told:
            now = final[told.index]
            if "skipped" in (told.status, now.status) or told.status == "not_applied":
                continue
            require(now.step == told.step, "told", f"a client was told {told}, and the history has {now}")
            now_applies = told.index in retried and now.status == "applied"
            may_change = self._has_skipped and (told.status in RAN or now_applies) and now.revised
            require(now.status == told.status or may_change, "told", f"{told} became {now}")

    def _check_replies(self) -> None:
        """One from a pause may show a step before some of its commands, and its index then says so."""
        for reply in self._replies:
            (job,) = [it for it in self.world.jobs if it.attempt == reply.attempt]
            if all((reply.step, False) in it.trace for it in job.ranks):  # Or else a rank was killed in that step.
                is_early = reply.index < job.ranks[0].indices[reply.step]
                self.world.mark("reply from a pause", is_early)
                level = _level(job, reply.step)
                if is_early:
                    level = sum(it.shown[reply.step, reply.index] for it in job.ranks)
                require(reply.value == level, "wrong answer", repr(reply))

    def _check_replays(self) -> None:
        """From the beginning, and from checkpoints of any attempt."""
        world, records, checkpoints = self.world, self._history(), self._checkpoints_so_far()
        own = [*world.job.checkpoints, *world.job.around_closing]
        for checkpoint in (None, *self.random.sample(checkpoints, min(len(checkpoints), _REPLAYS_MAX))):
            self._draw_launch(0.5)
            job = self._replay(world.job.step, checkpoint)
            if "contradicts" in job.refusal:
                require(checkpoint and not any(checkpoint is it for it in own), "refused", job.refusal)
                world.mark("replay refused")
                continue
            while closing := _CLOSING.search(job.refusal):
                world.mark("replay in parts")
                part = self._replay(int(closing[2]), job.resume)
                require(not part.refusal, "cure", part.refusal)
                self._require_states(part, records)
                job = self._replay(world.job.step, part.around_closing[1])
            require(not job.refusal, "replay", job.refusal)
            self._require_states(job, records)

    def _replay(self, last_step: int, checkpoint: Checkpoint | None) -> Job:
        return self.world.replay(last_step, checkpoint, ranks=self._draw_ranks())

    def _mark_outcomes(self) -> None:
        mark = self.world.mark
        for record in self._history():
            outcome, command = record.outcome, record.command
            kind = "action" if outcome.action else "command" if command.key else command.name
            mark(f"{kind} {outcome.status}")
            mark(f"failed in {outcome.cause}", outcome.status == "failed")
            mark("undone", outcome.undone)
            mark("action undone", outcome.undone and outcome.action)
            mark("closing", outcome.closing)
            mark("revision", outcome.revised)


def _index_of(checkpoint: Checkpoint | None) -> int:
    return codec.decoder(Progress).decode(checkpoint.steering).index if checkpoint else 0


def _name(record: Record) -> tuple[int, bool]:
    return record.index, record.outcome.action


def _verdict(outcome: Outcome) -> tuple[str, int | None]:
    return outcome.status, outcome.step


def _merged(job: Job, moment: tuple[int, bool]) -> State:
    merged: State = {}
    for rank in job.ranks:
        for key, value in rank.trace[moment].items():
            require(merged.setdefault(key, value) == value, "ranks differ", f"in {key} at {moment}")
    return merged


def _level(job: Job, step: int) -> float:
    state = _merged(job, (step, False))
    return sum(state["level", patch] for patch in range(PATCHES))


def run_program_trial(seed: int, one_call: bool = False) -> Result:
    random = Random(f"program {seed}")
    launch = Launch((OneCallProgram if one_call else Program).draw(random))
    shape = replace(
        random_shape(random),
        toy=type("Generated", (Generated,), {"launch": launch}),
        step_s=random.choice((0.03, 0.1, 0.3)),
        checkpoint_every=random.choice((1, 4, 9)),
        stride=random.choice((1, 1, 7)),
        lane=random.choice(("", "boundary", "both")),
    )
    kind = detail = ""
    with World(shape, seed) as world:
        if seed % 8 == 1:  # Actions then seem so expensive that they are weighed against the budget.
            world.enter_context(patch("livesteer.gateway.command_bills._UNTIMED_ACTION_S", 0.2))
        trial = ProgramTrial(world, random, launch)
        world.say(f"{shape} {launch.program}")
        try:
            trial.run()
        except (Violation, Ended) as violation:
            kind = getattr(violation, "kind", "last step")
            detail = "".join(traceback.format_exception(violation.__cause__ or violation, limit=-4))
    counts = {"faults": trial.faults, "attempts": len(world.jobs), "outcomes": len(trial._told)}
    counts["replies"] = len(trial._replies)
    return Result(seed, kind, detail, world.marks, counts, world.network.digest, world.story)
