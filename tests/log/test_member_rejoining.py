"""A voter is lost while another member is still copying the log."""

import asyncio

import pytest

from tests.support.log.member_disks import happens, start, steer
from tests.support.log.member_pairs import freeze, log_up_to

__all__ = ["start"]

STAYS_A_LEARNER_AT_FIRST = """
from livesteer.log import member

join, promote, lives = member.Member._join, member.Member._promote, []

async def from_the_second_life(self, me):
    return len(lives) > 1 and await promote(self, me)

member.Member._join = lambda *given: lives.append(1) or join(*given)
member.Member._promote = from_the_second_life
member.main()
"""
TOO_SLOW = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="bug 799: the log has to be founded again")


@pytest.mark.parametrize("limit_s", [None, pytest.param(2.0, marks=TOO_SLOW)])
async def test_acks_go_on_without_the_lost_voter(start, monkeypatch, limit_s):
    members = start()
    await steer(members, 3)
    members.kill(2)
    monkeypatch.setattr("tests.log.members._MEMBER", STAYS_A_LEARNER_AT_FIRST)
    said = len(members.said(2))
    members.start(2)
    await happens(lambda: "joins with" in members.said(2)[said:])
    freeze(members, 1)
    async with asyncio.timeout(limit_s):
        await log_up_to(members, 5)
