"""Who restarts the log, for any reports."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from livesteer.log.founding import MemberReport, founder, must_give_up, reconsider

AWAY, READING = MemberReport("unreachable"), MemberReport("reading")


def waiting(position, partner=None, disk="sound"):
    return MemberReport("waiting", disk, (position, 1, 1), 1, partner)


def test_without_a_witness_it_takes_every_member():
    assert founder([waiting(3), waiting(4), waiting(4)]) == 1
    assert {founder([waiting(3), waiting(4), third]) for third in (AWAY, READING, MemberReport("running"))} == {None}


@pytest.mark.parametrize("count", [3, 5])
def test_whichever_disks_are_harmed_the_founder_has_the_last_ack_or_all_wait(count):
    """The ack was on the first majority. A minority may suffer anything, and any number may become unreadable."""
    old, gone = waiting(2), MemberReport("waiting", "empty")
    unreadable = MemberReport("waiting", "unreadable")
    for harms in product((None, old, gone, unreadable, AWAY), repeat=count):
        if 2 * (harms.count(old) + harms.count(gone)) > count:
            continue
        sound = [waiting(5 if 2 * index < count else 4) for index in range(count)]
        reports = [harm or own for harm, own in zip(harms, sound, strict=True)]
        found, is_minority = founder(reports), 2 * harms.count(None) > count
        if is_minority and AWAY not in harms:
            assert reports[found].rank[0] == 5, harms
        elif old not in harms or AWAY in harms:
            assert found is None, harms


def test_nobody_else_founds_while_a_witness_stands():
    others = [AWAY, READING, waiting(2), waiting(9)]
    assert {founder([first, waiting(3, partner=0), third]) for first, third in product(others, others)} == {None, 1}
    assert founder([AWAY, waiting(3, partner=0), waiting(3)]) is None


def test_of_two_witnesses_the_first_founds_only_once_the_second_has_given_up():
    reports = [waiting(3, partner=1), waiting(3, partner=0), AWAY]
    assert founder(reports) is None
    assert [must_give_up(reports, index) for index in (0, 1)] == [False, True]
    reports[1] = replace(reports[1], partner=None)
    assert founder(reports) == 0


def test_a_witness_gives_up_if_its_disk_is_seen_to_be_behind_or_all_can_compare():
    assert not must_give_up([waiting(3, partner=1), waiting(4), AWAY], 0)
    assert must_give_up([waiting(3, partner=1), waiting(5), AWAY], 0)
    assert must_give_up([waiting(3, partner=1), waiting(3), READING], 0)


def settle(reports, blind=()):
    """Each waiting member reconsiders until none changes. `blind` are those two that can't hear each other."""

    def heard_by(index):
        return [AWAY if {index, at} == set(blind) else it for at, it in enumerate(reports)]

    waiters = [index for index, it in enumerate(reports) if it.state == "waiting"]
    for index in waiters * 4:
        reports[index] = reconsider(heard_by(index), index)
    return [index for index in waiters if founder(heard_by(index)) == index]


def test_an_arbiter_backs_one_of_two_witnesses_that_are_cut_off_from_each_other():
    witnesses = [replace(waiting(3, partner=it), arbiter="name") for it in (1, 0)]
    reports = [*witnesses, replace(waiting(1), names=("new", "name"))]
    assert settle(reports, blind=(0, 1)) == [0]
    reports[0] = AWAY
    assert settle(reports) == []


def test_a_witness_with_an_arbiter_takes_the_word_of_neither_its_partner_nor_a_later_life():
    witness = replace(waiting(3, partner=1), arbiter="name")
    assert settle([witness, waiting(3), AWAY]) == []
    assert settle([witness, AWAY, replace(waiting(3), names=("new",))]) == []


def test_the_further_disk_of_a_pair_restarts_the_log_once_the_other_has_forgotten_the_pair():
    reports = [replace(waiting(2), pair="a b"), replace(waiting(5), pair="a b"), AWAY]
    assert settle(reports) == [1] and not reports[0].pair


@pytest.mark.parametrize("other", ["", "a c"])
def test_half_a_pair_waits_for_the_third_and_is_forgotten_before_any_restart(other):
    reports = [replace(waiting(2), pair="a b"), replace(waiting(5), pair=other), AWAY]
    assert settle(reports) == []
    reports[2] = waiting(6)
    assert founder(reports) is None
    assert settle(reports) == [2] and not any(it.pair for it in reports)


@pytest.mark.parametrize("blind", [(0, 1), (0, 2), (1, 2)])
def test_of_three_that_rested_and_hear_each_other_in_part_no_two_restart_the_log(blind):
    """Each goes by reports that may be a turn old. A founder is as far as some other disk, and so has every ack."""
    random, founded = Random(1), 0
    for _ in range(500):
        reports = [replace(waiting(random.randrange(3)), pair="a b c", names=(name,)) for name in "xyz"]
        before, founders = list(reports), set()
        for index in random.choices(range(3), k=30):
            heard = [AWAY if {index, at} == {*blind} else random.choice((before, reports))[at] for at in range(3)]
            if index not in founders:
                heard[index] = before[index] = reports[index]
                heard[index] = reports[index] = reconsider(heard, index)
                if founder(heard) == index:
                    others = [it for at, it in enumerate(heard) if at != index and it is not AWAY]
                    assert any(it.rank <= heard[index].rank and not it.pair for it in others)
                    founders.add(index)
        assert len(founders) <= 1
        founded += len(founders)
    assert founded
