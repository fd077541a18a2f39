"""The log's list of schedules and forcings, against a plain model that forgets nothing."""

from __future__ import annotations

from random import Random

import pytest

from livesteer.log import CommandLog, Refused, Submission, acting, state
from livesteer.log.conflicts import Guard
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.entries import Command, Outcome
from livesteer.wire import codec

USERS, PARAMETERS = ("ann", "bob", "owner"), ("inflow", "wind")


class Ranks:
    """What the ranks would hold, by applying each entry as it comes."""

    def __init__(self) -> None:
        self.forcings: dict[str, tuple[int, str]] = {}
        self.schedules: dict[int, tuple[str, str]] = {}

    def user_of(self, index: int) -> str | None:
        users = dict(self.forcings.values()) | {at: user for at, (user, _) in self.schedules.items()}
        return users.get(index)

    def apply(self, index: int, kind: str, user: str, name: str, target: int) -> None:
        if kind == "set":
            self.forcings.pop(name, None)
        elif kind == "follow":
            self.forcings[name] = index, user
        elif kind == "schedule":
            self.schedules[index] = user, name
        else:
            self.schedules.pop(target, None)
            self.forcings = {name: it for name, it in self.forcings.items() if it[0] != target}

    def listed(self) -> list[int]:
        return sorted([*self.schedules, *[index for index, _ in self.forcings.values()]])


def command_of(kind: str, user: str, name: str, target: int) -> Command:
    sets = Command("breach#0", "set", {name: 1.0}, user, builtin=True)
    args = {"follow": {"times": [0.0, 1e9]}, "schedule": {"at_step": 1}, "cancel": {"index": target}}
    return sets if kind == "set" else Command("", kind, args[kind], user, parts=(sets,) * (kind != "cancel"))


@pytest.mark.parametrize("seed", range(4))
async def test_owners_agree_with_a_plain_model_in_bounded_memory(seed, monkeypatch):
    monkeypatch.setattr(acting, "_WRITES_KEPT", 8)
    monkeypatch.setattr(acting, "_AWAITED_MAX", 24)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 7 * state.RECORD_WEIGHT)
    random, disk, ranks, refusals = Random(seed), MemoryDisk(), Ranks(), set()
    log = await CommandLog.open(MemoryStore(disk), "run")
    for step in range(1, 900):
        if step % 100 == 0:
            await log.close()
            log = await CommandLog.open(MemoryStore(disk), "run")
        if len(ranks.schedules) > random.randrange(9):  # An action runs before the entries of its step.
            index = random.choice(list(ranks.schedules))
            ranks.forcings.pop(ranks.schedules.pop(index)[1], None)
            await log.save_outcomes(1, [Outcome(index, step, action=True)])
        kind = random.choice(["set", "follow", "schedule"] + ["cancel"] * bool(ranks.listed()))
        user, name, override = random.choice(USERS), random.choice(PARAMETERS), random.random() < 0.3
        target = random.choice(ranks.listed() or [0])
        if kind == "cancel":
            wanted = None if user in (ranks.user_of(target), "owner") else ("unauthorized", ())
        else:
            index, forcer = ranks.forcings.get(name, (0, user))
            wanted = None if override or forcer == user else ("conflict", (index,))
        command = command_of(kind, user, name, target)
        made = Submission(
            "client", 0, step, b"", codec.encode(command), None, list, command.kinds, Guard(override=override)
        )
        try:
            index, refusal = await log.submit(made), None
        except Refused as error:
            refusals.add(refusal := (error.code, error.entries))
        assert refusal == wanted
        if not refusal:
            status = random.choice(["applied", "applied", "rejected"])
            outcomes = [Outcome(index, step, status)]
            if status == "applied":
                outcomes += [Outcome(index, None, "scheduled", action=True)] * (kind == "schedule")
                outcomes += [Outcome(target, step, "cancelled", action=True)] * (
                    kind == "cancel" and target in ranks.schedules
                )
                ranks.apply(index, kind, user, name, target)
            for outcome in random.sample(outcomes, len(outcomes)):
                await log.save_outcomes(1, [outcome])
        assert sorted([it.index for it in log.acting(0.0)]) == ranks.listed()
    assert len(refusals) > 20 and log.head > 500
    assert sum(map(len, log._state.acting.moves.values())) < 120
    await log.close()


async def test_commands_that_share_a_record_are_judged_in_order():
    log = await CommandLog.open(MemoryStore(), "run")
    asked = [("follow", "ann", 0), ("set", "bob", 0), ("cancel", "bob", 1), ("cancel", "ann", 1), ("set", "bob", 0)]
    bodies = [codec.encode(command_of(kind, user, "wind", target)) for kind, user, target in asked]
    answers = [log.submit(Submission("client", 0, seq, b"", it, guard=Guard())) for seq, it in enumerate(bodies, 1)]
    await answers[-1]
    assert [it.exception().code if it.exception() else it.result() for it in answers] == [
        1,
        "conflict",
        "unauthorized",
        2,
        3,
    ]
    assert log.position == 1
    await log.close()
