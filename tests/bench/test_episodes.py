"""When service counts as back after a fault."""

import numpy as np

from bench.answers import Patches, patch_keys
from bench.record import Asked, Header, Record
from bench.stage.episodes import episodes
from bench.waits import Steps
from bench.workload import Grid, Load, Question

LEFT, RIGHT = (0.1, 0.1, 0.4, 0.4), (0.6, 0.1, 0.9, 0.4)


def after_a_fault(cut_off, *slow):
    """Rank 0 holds the left half and rank 1 the right. The fault comes at 5 s. `slow` are (box, due, done)."""
    halves = Patches(2, patch_keys([1, 1], [0, 0, 8, 0], [8, 16, 16, 16]).tobytes(), np.uint16([0, 1]).tobytes())
    asked = [Asked(0, Question("layout", "", (0, 0, 1, 1)), 1.0, 1.0, 1.1, step=1, answer=halves)]
    asked += [Asked(0, Question("max", "age", box), due, due, done, step=1) for box, due, done in slow]
    record = Record(Header(Load(0, 20, warm_up_s=0), Grid((0, 0, 1, 1), (8, 8)), 0.0), asked=asked)
    [row] = episodes(record, Steps.seen(record), [(5.0, "fault")], 4.0, cut_off)
    assert row["all_back_s"] == max(done for *_, done in slow) - 5
    return row["back_s"], row["slow"], row["needed_it"]


def test_only_queries_that_need_a_lost_agent_while_it_is_away_are_counted_apart():
    right = {"fault": range(1, 2)}
    assert after_a_fault({}, (RIGHT, 5.5, 8.5)) == (3.5, 1, 0)
    assert after_a_fault(right, (RIGHT, 5.5, 8.5)) == (0, 0, 1)
    assert after_a_fault(right, (RIGHT, 5.5, 8.5), (LEFT, 5.5, 7.0)) == (2, 1, 1)
    assert after_a_fault(right, (RIGHT, 8.5, 9.5)) == (4.5, 1, 0)


def test_a_query_that_was_under_way_at_a_long_step_is_booked_to_the_fault_that_hit_it():
    """Calm queries take 2 s. One is refused before the second fault, and one waits through it in vain."""
    calm, refused, lost = (1.0, 3.0, "ok"), (10.0, 10.1, "overloaded"), (9.0, 14.0, "unavailable")
    question = Question("max", "age", LEFT)
    asked = [Asked(0, question, due, due, done, status, step=1) for due, done, status in (calm, lost, refused)]
    record = Record(Header(Load(0, 20, warm_up_s=0), Grid((0, 0, 1, 1), (8, 8)), 0.0), asked=asked)
    rows = episodes(record, Steps.seen(record), [(6.0, "first"), (11.5, "second")], 4.0, {})
    assert [(it["cause"], it["error"], it["back_s"]) for it in rows] == [
        ("first", "1 overloaded", 4.1),
        ("second", "1 unavailable", 2.5),
    ]
