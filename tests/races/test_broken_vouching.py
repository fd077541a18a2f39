"""A client's write that fails does not end the job, whether or not the solver has vouched for its writes."""

import numpy as np
import pytest

from tests.races.test_stock_writes import Flats, add
from tests.races.test_vouched_writes import WHOLE, Vouching
from tests.support import unmet


@pytest.mark.parametrize("toy", [Flats, pytest.param(Vouching, marks=unmet("bug 946: the other ranks have gone on"))])
def test_the_job_outlives_a_write_to_an_array_that_no_longer_fits(boot, toy):
    world = boot(toy=toy)
    user = world.user("ann").ready()
    add(user, 1, WHOLE)
    world.job.ranks[1].host["depth"] = np.zeros((3, 3))
    user.call(lambda run: run["mud"].add("depth", 1, region=WHOLE))
    world.run(2)
    assert not world.job.refusal
