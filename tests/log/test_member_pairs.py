"""Three members of which two vote: who may restart the log when one or both of those stop, and who may not."""

import signal

import pytest

from livesteer.log.member_disk import Disk
from tests.log.members import until
from tests.support.log.member_disks import count_commands, happens, newest, start, steer
from tests.support.log.member_pairs import freeze, log_up_to, stays_closed

__all__ = ["start"]

HELD_BACK = """
from pathlib import Path
from livesteer.log import member

promote, gate = member.Member._promote, Path("GATE")

async def promote_once_let(it, me):
    gate.with_name("learning").touch()
    return gate.exists() and await promote(it, me)

member.Member._promote = promote_once_let
member.main()
"""
NEVER_JOINS = """
import asyncio
from livesteer.log import member

member.Member._join_as_learner = lambda *_: asyncio.sleep(0)
member.main()
"""
NEVER_OPENS = """
import asyncio
from livesteer.log import member

member.Member._open = lambda *_: asyncio.sleep(0)
member.main()
"""
JOINS_ONCE_LET = """
import asyncio
from pathlib import Path
from livesteer.log import member

join, is_voter, gate = member.Member._join_as_learner, member.Member._is_voter, Path("GATE")

async def is_voter_once_alone(it):
    return gate.with_name("alone").exists() and await is_voter(it)

member.FINISH_S = 120
member.Member._join_as_learner = lambda it, reports: join(it, reports) if gate.exists() else asyncio.sleep(0)
member.Member._is_voter = is_voter_once_alone
member.main()
"""
SLOW_TO_START = """
import time
from livesteer.log import etcd_process, member

environment = etcd_process.EtcdProcess._environment

def slowly(it, options):
    time.sleep(5 * ("initial-cluster-state" in options))
    return environment(it, options)

etcd_process.EtcdProcess._environment = slowly
member.main()
"""
SLOW_TO_MAKE_ROOM = """
import time
from livesteer.log import member, member_disk

fresh = member_disk.Disk.fresh
member_disk.Disk.fresh = lambda it: time.sleep(8) or fresh(it)
member.main()
"""


async def pair_up(members):
    """Members 0 and 1 go on without 2."""
    await steer(members, 1)
    members.kill(2)
    await happens(lambda: all((members.disk(index) / "pair").exists() for index in (0, 1)))


async def with_a_late_third(members):
    """Restarts all. Returns the two voters and the third, which is frozen before it has joined."""
    await steer(members, 1)
    members.close()
    members.start(*members.all)
    (founder,) = await happens(lambda: [it for it in members.all if "has the furthest disk" in members.said(it)])
    second, third = [it for it in members.all if it != founder]
    members.supervisors[third].send_signal(signal.SIGSTOP)
    await log_up_to(members, 2)
    return founder, second, third


@pytest.mark.parametrize("old", [None, 0, 1])
async def test_two_that_went_on_without_the_third_reopen_the_log(start, old):
    members = start()
    await pair_up(members)
    if old is not None:
        members.back_up(old)
    await log_up_to(members, 4)
    members.close()
    if old is not None:
        members.roll_back(old)
    members.start(0, 1)
    await log_up_to(members, 1)
    members.start(2)
    assert await count_commands(members) == 4


async def test_a_pair_reopens_the_log_after_its_journals_have_moved_on(start):
    members = start()
    await pair_up(members)

    async def journals_are_new():
        await members.ask(0, "kv/put", {"key": b"filler", "value": bytes(1 << 20)})
        return all(max(newest(members, it).glob("member/wal/*.wal")).name >= f"{2:016x}" for it in (0, 1))

    await until(journals_are_new, 300)
    await log_up_to(members, 2)
    applied = int((await until(lambda: members.ask(0, "maintenance/status")))["raftAppliedIndex"])
    await happens(lambda: all(Disk(members.disk(it)).pair().applied >= applied for it in (0, 1)))
    members.close()
    members.start(0, 1)
    await log_up_to(members, 3)


@pytest.mark.parametrize("founders_disk", ["kept", "wiped"])
async def test_the_second_voter_restarts_a_log_whose_founder_stopped_before_opening_it(
    start, monkeypatch, founders_disk
):
    members = start()
    await pair_up(members)
    await log_up_to(members, 2)
    members.close()
    before = [members.said(it).count("is a voter") for it in (0, 1)]
    with monkeypatch.context() as patch:
        patch.setattr("tests.log.members._MEMBER", NEVER_OPENS)
        members.start(0, 1)
    await happens(lambda: all(members.said(it).count("is a voter") > before[it] for it in (0, 1)))
    (founder,) = [it for it in (0, 1) if "restarts the log" in members.said(it)]
    members.kill(founder)
    if founders_disk == "wiped":
        members.wipe(founder)
    members.start(founder)
    await happens(lambda: "restarts the log" in members.said(1 - founder))
    members.close()
    members.start(*members.all)
    assert await count_commands(members) == 2


FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 466: both disks have forgotten the pair")


@pytest.mark.parametrize("how", ["ended", *(pytest.param(it, marks=FORGOTTEN) for it in ("killed", "out of time"))])
async def test_the_founder_may_stop_before_its_partner_has_joined(start, monkeypatch, how):
    """The partner is also slow to notice that it has become a voter. An ending founder waits only so long."""
    members = start()
    await pair_up(members)
    members.close()
    gate = members.folder / "gate"
    program = JOINS_ONCE_LET.replace("member.FINISH_S = 120", "") if how == "out of time" else JOINS_ONCE_LET
    with monkeypatch.context() as patch:
        patch.setattr("tests.log.members._MEMBER", program.replace("GATE", str(gate)))
        members.start(0, 1)
    (founder,) = await happens(lambda: [it for it in (0, 1) if "restarts the log" in members.said(it)])
    supervisor = members.supervisors[founder]
    members.kill(founder) if how == "killed" else supervisor.terminate()
    if how != "out of time":
        gate.touch()
    await happens(lambda: supervisor.poll() is not None)
    gate.touch()
    gate.with_name("alone").touch()
    members.start(founder)
    if how != "ended":
        assert not await stays_closed(members, 0, 1)
    await log_up_to(members, 2)


@pytest.mark.parametrize("program", [SLOW_TO_MAKE_ROOM, SLOW_TO_START], ids=["to make room", "to start"])
async def test_a_learner_that_is_slow_still_joins(start, monkeypatch, program):
    members = start()
    await pair_up(members)
    monkeypatch.setattr("tests.log.members._MEMBER", program)
    members.start(2)
    assert await count_commands(members) == 1


@pytest.mark.parametrize("how", ["joined", "replaced 0"])
async def test_a_pair_does_not_reopen_the_log_once_the_third_has_been_back(start, monkeypatch, how):
    """Members 1 and 2 ack a command that 0 lacks, and 1's disk then goes back to when it was 0's partner."""
    members = start()
    await pair_up(members)
    members.back_up(1)
    if how == "joined":
        members.start(2)
        await members.whole()
    else:  # which leaves 0's copy of the log as it was
        members.kill(0)
        with monkeypatch.context() as patch:
            patch.setattr("tests.log.members._MEMBER", NEVER_JOINS)
            members.start(0)
        await happens(lambda: "restarts the log" in members.said(1))
        members.start(2)
    members.kill(0)
    await log_up_to(members, 2)
    members.close()
    members.roll_back(1)
    members.start(0, 1)
    assert await stays_closed(members, 0, 1)
    members.start(2)
    assert await count_commands(members) == 2


@pytest.mark.parametrize("lost", [0, 1])
async def test_a_voter_goes_on_with_the_third_while_that_is_a_learner(start, monkeypatch, lost):
    members = start()
    await pair_up(members)
    gate = members.folder / "gate"
    monkeypatch.setattr("tests.log.members._MEMBER", HELD_BACK.replace("GATE", str(gate)))
    members.start(2)
    await happens(gate.with_name("learning").exists)
    await log_up_to(members, 2)
    members.kill(lost)
    await happens(lambda: "starts over" in members.said(2))
    gate.touch()
    await log_up_to(members, 3)
    members.start(lost)
    assert await count_commands(members) == 3


@pytest.mark.parametrize("forgetful", ["partner", "arbiter"])
async def test_the_voter_that_was_left_out_restarts_the_log_with_neither_of_the_others(start, forgetful):
    """It was only cut off, and still takes itself for one of two voters. One of the others then loses its disk."""
    members = start()
    founder, second, third = await with_a_late_third(members)
    freeze(members, second)
    members.supervisors[third].send_signal(signal.SIGCONT)
    await log_up_to(members, 4)
    members.kill(founder, third)
    wiped, away = (founder, third) if forgetful == "partner" else (third, founder)
    members.wipe(wiped)
    members.start(wiped)
    freeze(members, second, signal.SIGCONT)
    before = members.said(second).count("restarts the log")
    assert await stays_closed(members, wiped) and members.said(second).count("restarts the log") == before
    members.start(away)
    assert await count_commands(members) == 4
