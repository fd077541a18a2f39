"""The benchmark's few changes to the stencil example, and its check of the answers."""

import numpy as np
import pytest

from bench import stencil
from bench.answers import Extreme, Samples, digest
from bench.record import Asked
from bench.workload import Question


@pytest.mark.parametrize("share", [False, True])
def test_a_bare_turn_makes_no_call_to_livesteer(share):
    source = stencil.rewritten(stencil.EXAMPLE.read_text(), share)
    compile(source, "stencil", "exec")
    loop = source[source.index("for step in") : source.index("if step == due")].splitlines()
    calls = [line for line in loop if "steering" in line]
    assert len(calls) == 2 + share and any("steering.end_step(" in line for line in calls)
    assert all(line.startswith("    if steered: ") for line in calls)
    assert source.count("steering.share(") == source.count("steering.writing(") == share


def test_only_the_right_answer_passes():
    plate, box = np.arange(32.0).reshape(4, 8), (1.2, 0.9, 3.2, 2.9)

    def passes(kind, shape, answer):
        asked = Asked(0, Question(kind, "temperature", box, shape), 0, 0, answer=answer)
        return stencil._is_right(asked, plate, np.array([0, 2, 4]), 1.0)

    assert passes("max", (), Extreme(18.0, (2.5, 2.5))) and not passes("max", (), Extreme(19.0, (3.5, 2.5)))
    assert passes("window", (1, 2), Samples((1, 2), digest([9, 10])))
    assert not passes("window", (1, 2), Samples((1, 2), digest([10, 9])))
