"""A live backup lacks the commands that were acked after it. Their names and indices must not mislead their senders."""

from __future__ import annotations

from urllib.parse import urlencode

import pytest

import livesteer
from tests.support.system.backup import add
from tests.support.system.names_after_a_restore import POUR, http, restored


def test_a_repeat_of_a_command_that_only_the_checkpoint_holds_is_not_taken_for_new(site):
    with restored(site, "step100"):
        for query in ("", "?void=1"):
            answer = http(site, POUR + query, key="poured")
            assert (answer.get("code"), answer.get("final")) == ("forgotten", False)
        assert http(site, POUR, key="another")["index"] == 4


def test_a_dropped_commands_ack_does_not_stand_for_the_one_that_has_its_index_now(site):
    with restored(site, "step5") as it:
        assert [it.new.schedule("job", "drain", {}, at_step=10**5).index for _ in range(3)] == [1, 2, 3]
        it.job.leave(110)
        with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
            it.new.cancel(it.plan)
        assert "backup that lacks" in http(site, f"commands/3?{urlencode({'proof': it.ack['proof']})}")["message"]


def test_a_client_whose_confirmed_command_was_dropped_is_told_so_by_its_queries(site):
    with restored(site, "step5") as it:
        add(it.job, 110, it.new, 1.0)
        with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
            it.old["water"].max("level")
