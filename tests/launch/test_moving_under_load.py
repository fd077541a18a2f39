"""A planned move, while a client goes on sending."""

import pytest

from tests.launch.test_moving import ack, tool


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 809: gateways ack after the backup")
def test_a_move_drops_no_command_that_was_acked_between_the_backup_and_the_gateways_end(site):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    ack(site.folder, 1)
    if "lacks commands" in (said := tool(site, "init", "--resume", "--from", site.home / "backup")):
        pytest.fail(said)
