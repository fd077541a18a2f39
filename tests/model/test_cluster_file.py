"""Mistakes that an edit by hand leaves in cluster.json."""

import json

import pytest

from livesteer.model.cluster import FILE_NAME, load_cluster
from livesteer.model.errors import UsageError

SOUND = {"run_id": "r", "secret": "s", "gateways": [], "stations": ["c1:7400", "[::1]:7400"], "nodes": ["c1"]}


@pytest.mark.parametrize(
    ("name", "value"), [("budget", 5), ("heartbeat_s", 0), ("silence_s", -1), ("stations", ["c1"])]
)
def test_a_setting_that_cannot_work_is_refused_by_name(tmp_path, name, value):
    (tmp_path / FILE_NAME).write_text(json.dumps(SOUND))
    assert load_cluster(tmp_path).stations == SOUND["stations"]
    (tmp_path / FILE_NAME).write_text(json.dumps(SOUND | {name: value}))
    with pytest.raises(UsageError, match=name):
        load_cluster(tmp_path)
