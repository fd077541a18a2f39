"""What a gateway does about the bursts of replies that a cadence makes."""

from livesteer.budget.window import BoundaryWindow
from livesteer.gateway.memory import Allowance, Memory

MIB = 1 << 20


def replies_that_fit(memory):
    count = 0
    while Allowance(memory).reserve(MIB, is_reply=True):
        count += 1
    return count


def test_the_memory_bound_grows_with_the_rests_up_to_four_times_and_shrinks_only_by_what_is_spare():
    usual, memory = replies_that_fit(Memory()), Memory()
    memory.hold_for(100.0)
    held = replies_that_fit(memory)
    assert 3 * usual < held < 256 and memory.bytes_max == 256 * MIB
    memory.hold_for(0.0)
    assert Allowance(memory).reserve(1024)  # A request still finds room.
    Allowance(memory).release(held * MIB + 1024)
    memory.hold_for(0.0)
    assert memory.bytes_max == memory.free == 64 * MIB


def test_a_reply_that_comes_two_steps_late_is_asked_for_again_though_no_later_boundary_has_been_heard_of():
    window, step_s, stride = BoundaryWindow(), 0.5, 4
    for ordinal in range(stride, 10 * stride + 1, stride):
        window.follow(now := ordinal * step_s, step_s, (1, ordinal + stride - 1), stride)
    assert not window.is_worth_asking_again((1, ordinal), now + step_s)
    assert window.is_worth_asking_again((1, ordinal), now + 2 * step_s)
