"""A solver whose checks depend on its state, and what its state must be after any closes, resumes and skips."""

from __future__ import annotations

import contextlib
from random import Random
from typing import Any

import livesteer
from livesteer.model.entries import CANCEL, Outcome
from livesteer.model.errors import SteeringError
from livesteer.wire.api import Record
from tests.simulator.checks import history, require
from tests.simulator.toy import Job, Toy, stirred
from tests.simulator.users import User

LATE_STEPS = 12  # before the second tally is declared


class Tallying(Toy):
    """Each tally has a number that depends on its commands' order and steps, and one that is merely their sum."""

    def declare(self) -> None:
        super().declare()
        self.tallies: dict[str, Any] = {}
        apply = self.steering.apply
        self.steering.apply = lambda step, **last: apply(step, step / 10, **last)
        self._add("early")
        self.between_steps()

    def between_steps(self) -> None:
        if self.step >= LATE_STEPS * self.shape.stride and "late" not in self.tallies:
            self._add("late")

    def _add(self, name: str) -> None:
        tally = self.steering.parameters(name, mixed=livesteer.Param(0), sum=livesteer.Param(0))
        tally.command(self._mix, name="mix", check=self._admit)
        self.tallies[name] = tally

    def _admit(self, target: Any, amount: int) -> None:
        if self.rank == 0 and not (target["mixed"] + amount) % 4:
            raise ValueError("not now")

    def _mix(self, target: Any, amount: int) -> None:
        target["mixed"] = stirred(target["mixed"], amount + self.steering.step)
        target["sum"] += amount


async def tally(user: User, random: Random, told: list[Outcome]) -> None:
    """One command, schedule or cancellation."""
    run, world, draw = user.run, user.world, random.random()
    ahead, args = world.job.step + random.randint(0, 8) * world.shape.stride, {"amount": random.randrange(1, 1 << 30)}
    with contextlib.suppress(SteeringError):
        name = random.choice(sorted({"early", "late"} & {*await run.objects()}) or ["early"])
        if draw < 0.5:
            ticket = await run[name].command("mix", **args)
        elif draw < 0.8 or not (waiting := await run.schedules()):
            moment = random.choice(({"at_step": ahead}, {"at_time": ahead / 10}))
            ticket = await run.schedule(name, "mix", args, **moment)
        else:
            ticket = await run.cancel(random.choice(waiting).index)
        told.append(await ticket.wait(30))


def check_tallies(job: Job, replay: Job, records: list[Record], told: list[Outcome]) -> None:
    """`job` has closed in good health, after every earlier step. `records` are the whole history."""
    require(not replay.refusal, "replay", replay.refusal)
    require(history(replay) == history(job), "replay", f"the run has {history(job)}, and its replay {history(replay)}")
    states = [{name: it.values for name, it in rank.tallies.items()} for rank in (*job.ranks, *replay.ranks)]
    require(all(it == states[0] for it in states), "replay", f"the ranks and their replay end with {states}")
    ran = [it for it in records if it.outcome.status == "applied"]
    stirs = [(it.index, it.outcome.step) for it in ran if it.command.name.startswith("stir")]
    require(stirs == [it[:2] for it in history(job)], "history", f"it has {stirs}, and the ranks {history(job)}")
    for name, state in states[0].items():
        total = sum(it.command.args["amount"] for it in ran if it.command.key.startswith(name))
        require(state["sum"] == total, "history", f"by the history {name} has {total}, and it has {state['sum']}")
    final = {it.index: it.outcome for it in records if not it.outcome.action}
    require(not {"not_applied", "deleted"} & {it.outcome.status for it in records}, "lost", f"{final}")
    check_rejections(records, told)


def check_rejections(records: list[Record], told: list[Outcome]) -> None:
    """A rejection stands, but for that of a second `cancel`, which must take the place of a first that is skipped.

    A rejection by `close()` stands even then, since a replay and a branch could not try it at the same step.
    """
    final = {it.index: it.outcome for it in records if not it.outcome.action}
    cancels = {it.index: it.command.args["index"] for it in records if not it.command.key and it.command.name == CANCEL}
    skipped = {index: schedule for index, schedule in cancels.items() if final[index].status == "skipped"}
    heirs = {index for index in cancels if any(at < index and it == cancels[index] for at, it in skipped.items())}
    for outcome in told:
        stands = outcome.status != "rejected" or outcome.revised or final[outcome.index].status != "applied"
        is_tried_anew = outcome.index in heirs and final[outcome.index].revised and not outcome.closing
        require(stands or is_tried_anew, "refused yet applied", f"a client was told {outcome}")
    actions = {it.index: it.outcome for it in records if it.outcome.action}
    for index, schedule in cancels.items():
        if index in heirs and final[index].closing:
            continue
        if final[index].status == "rejected" and schedule < index and (action := actions.get(schedule)):
            if action.status == "cancelled":
                by = [at for at, it in cancels.items() if it == schedule and final[at].status == "applied"]
                had_ended = min(by, default=0) < index
            else:
                had_ended = action.status == "skipped" or (action.step is not None and action.step <= final[index].step)
            require(had_ended, "stale rejection", f"{final[index]} found nothing to cancel, but there was {action}")
