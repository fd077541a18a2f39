"""The helpers that tests/embed/test_examples.py shares with other tests."""

from __future__ import annotations


def command_for(folder, mpiexec, program, *words):
    """One rank on each of two nodes, with the program's files going to `folder`."""
    ranks = [
        [":", "-n", "1", "-wdir", folder, "env", f"LIVESTEER_NODE=node{n}", folder / program, *words] for n in (0, 1)
    ]
    return list(map(str, [mpiexec, *ranks[0][1:], *ranks[1]]))


def start(start_cluster, folder, mpiexec, program, **options):
    return start_cluster(
        nodes=2, command=command_for(folder, mpiexec, program), settings={"allow_pause": True}, **options
    )
