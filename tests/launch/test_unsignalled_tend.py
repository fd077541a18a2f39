"""A status of 143 is no user's signal unless `tend` has had one too."""

from tests.support.deployment import deployment
from tests.support.launch.tending import BRIEF


def test_outside_slurm_a_command_that_gives_143_without_closing_is_started_again(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        command = "sh", "-c", '[ "$LIVESTEER_RESTART" = 1 ] || exit 143; exec "$@"', "sh", *BRIEF
        code, said = site.call("livesteer", "tend", "--restarts", 1, "--", *command, env={"SLURM_JOB_ID": ""})
        assert code == 0 and "Restart 1 of 1" in said, said
