"""Who restarts the log, for any reports."""

from itertools import product

import pytest
from msgspec.structs import replace

from livesteer.log.founding import MemberReport, founder, must_give_up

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
