"""How long, and by how many ways, a member asks for another that is out of reach."""

import asyncio
from types import SimpleNamespace

import pytest

from livesteer.launch.plan import count_up_from, plan_cluster
from livesteer.log import member, others
from livesteer.log.founding import MemberReport
from livesteer.log.membership import ListedMember, Roll
from livesteer.log.places import Places
from livesteer.model.cluster import Cluster, LogPlace

URLS = [f"https://member{it}:1" for it in range(5)]
CLUSTER = Cluster("run", "secret", [], [], [], LogPlace(URLS, URLS))


async def test_a_silent_member_holds_up_one_round_and_its_late_answer_is_never_used(monkeypatch):
    asker, answers = others.Others(None, CLUSTER, 0, None), asyncio.Queue()

    async def ask(index):
        return await answers.get() if index == 1 else MemberReport("waiting")

    monkeypatch.setattr(asker, "_ask", ask)
    answers.put_nowait(MemberReport("unreachable"))
    async with asyncio.timeout(30):
        assert [(await asker.reports())[1].state for _ in range(3)] == ["unreachable"] * 3
    answers.put_nowait(MemberReport("waiting"))
    await asyncio.sleep(0.01)
    asyncio.get_running_loop().call_later(3 * others.GLANCE_S, answers.put_nowait, MemberReport("running"))
    assert (await asker.reports())[1].state == "running"


async def test_a_question_takes_one_relay_at_a_time_and_keeps_one_that_works(monkeypatch):
    relays = []

    async def report_of(session, cluster, index, via=None):
        relays.extend([via] if via else [])
        return MemberReport("waiting") if index != 1 or via == 4 else MemberReport("unreachable", refuses=True)

    monkeypatch.setattr(others, "report_of", report_of)
    asker = others.Others(None, CLUSTER, 0, None)
    assert [(await asker.reports())[1].state for _ in range(5)][3:] == ["waiting"] * 2 and len(relays) == 4


@pytest.mark.parametrize("reaches_leader", [False, True])
async def test_a_member_that_cannot_reach_the_leader_leaves_the_learners_place_to_others(
    tmp_path, monkeypatch, reaches_leader
):
    roll = Roll([ListedMember(str(it), [URLS[it]]) for it in (0, 2)], True, "")
    said = {"roll": roll, "call": b'{"leader": "0"}', "serves": reaches_leader, "make_learner": roll.members}
    voice = SimpleNamespace(**{name: lambda *_, it=it: asyncio.sleep(0, it) for name, it in said.items()})
    monkeypatch.setattr(member.Member, "_voices", [voice] * 5)
    joiner = member.Member(CLUSTER, 1, tmp_path)
    joiner._others = others.Others(None, CLUSTER, 1, None)
    reports = {it: MemberReport("running" if it < 3 else "waiting") for it in (0, 2, 3, 4)}
    assert bool(await joiner._join_as_learner(reports)) == reaches_leader


@pytest.mark.parametrize("disks", ["-ss", "--srr", "-esrr", "--s", "-se", "--rrr", "--ess"])
async def test_a_closed_logs_member_may_be_replaced_while_most_disks_are_sound(disks, monkeypatch):
    """Each member is absent or running, or waits with a sound or an empty disk."""

    async def report_of(_, cluster, index):
        if disks[index] in "-r":
            return MemberReport("unreachable" if disks[index] == "-" else "running")
        return MemberReport("waiting", "sound" if disks[index] == "s" else "empty", places=Places.of(cluster))

    monkeypatch.setattr(others, "report_of", report_of)
    cluster = plan_cluster(["c"], [f"g{it}" for it in range(len(disks))], ["c"], count_up_from(7400), LogPlace())
    assert await others.wait_only_for(cluster, 0) == (disks in ("-ss", "--srr", "-esrr"))
