"""The helpers that tests/export/test_rasters.py shares with other tests."""

from livesteer.client.reply import Reply
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api


def window(values, crs, **result):
    spec, result = ObjectSpec("m", "mesh", crs=crs), {"value": values, "extent": [10, 40, 14, 43], "unit": "m"} | result
    return Reply(api.Reply(0, 1, 7, 3.5, 0, result), spec, "window", {"field": "f"})
