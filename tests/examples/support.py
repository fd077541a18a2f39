"""What the tests of real codes share."""

import re
import sys

from tests.support import ROOT, SOLVERS

EXAMPLES = ROOT / "examples"


def simulation(name, *arguments):
    """The command line of one of the programs in tests/solvers/. If one rank fails, mpi4py ends them all."""
    return [sys.executable, "-m", "mpi4py", str(SOLVERS / f"{name}.py"), *map(str, arguments)]


def finish(cluster, run):
    """Those programs end at the step that applies this command. Returns the JSON that they print last."""
    run["control"].set(stop=True)
    return cluster.wait_simulation()


def blocks(page, kind):
    """All of a manual page's code blocks of one kind, joined."""
    return "\n".join(re.findall(rf"^```{kind}\n(.*?)^```", (ROOT / "docs" / page).read_text(), re.M | re.S))
