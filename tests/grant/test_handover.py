from livesteer.grant.grant import Funds
from livesteer.grant.handover import hands_over

RICH, POOR = Funds(1, 0.0425, 0.1, 0.1), Funds(1, 0.0425, 0.1, 0.0)
FRAMES = (0.005, 0.003, 0.015, 0.0, 0.016)  # as measured under the standard load at 23 ms steps
BOUNDARY = (0.005, 0.003, 0.002, 0.015, 0.009)


def test_a_busy_agent_hands_over_where_steps_are_short():
    assert hands_over(False, FRAMES, RICH, 0.023)
    assert not hands_over(False, FRAMES, RICH, 0.1)


def test_it_keeps_the_queries_while_they_or_the_frames_are_cheap():
    assert not hands_over(False, (0.008, 0.02, 0.018, 0.0, 0.004), RICH, 0.023)
    assert not hands_over(False, (0.002, 0.02, 0.002, 0.0, 0.016), RICH, 0.023)


def test_it_takes_them_back_when_the_load_falls_or_steps_grow_and_not_for_the_saving_alone():
    assert hands_over(True, BOUNDARY, RICH, 0.023)
    assert hands_over(True, BOUNDARY, RICH, 0.06)
    assert not hands_over(True, BOUNDARY, RICH, 0.2)
    assert not hands_over(True, (0.005, 0.003, 0.002, 0.004, 0.002), RICH, 0.023)


def test_with_long_steps_it_hands_over_only_to_avoid_refusals_that_frames_cause():
    assert hands_over(False, FRAMES, POOR, 0.7) and hands_over(True, BOUNDARY, POOR, 0.7)
    assert not hands_over(False, (0.001, 0.003, 0.002, 0.0, 0.035), POOR, 0.7)
