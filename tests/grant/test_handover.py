from livesteer.grant.handover import hands_over

INCOME = 0.0425
FRAMES = (0.005, 0.003, 0.015, 0.0, 0.016)  # as measured under the standard load at 23 ms steps
BOUNDARY = (0.005, 0.003, 0.002, 0.015, 0.009)


def test_a_busy_agent_hands_over_only_where_steps_are_short():
    assert hands_over(False, FRAMES, INCOME, 0.023)
    assert not hands_over(False, FRAMES, INCOME, 0.1)


def test_it_keeps_the_queries_while_they_or_the_frames_are_cheap():
    assert not hands_over(False, (0.008, 0.02, 0.018, 0.0, 0.004), INCOME, 0.023)
    assert not hands_over(False, (0.002, 0.02, 0.002, 0.0, 0.016), INCOME, 0.023)


def test_it_takes_them_back_when_the_load_falls_or_steps_grow_and_not_for_the_saving_alone():
    assert hands_over(True, BOUNDARY, INCOME, 0.023)
    assert hands_over(True, BOUNDARY, INCOME, 0.06)
    assert not hands_over(True, BOUNDARY, INCOME, 0.2)
    assert not hands_over(True, (0.005, 0.003, 0.002, 0.004, 0.002), INCOME, 0.023)
