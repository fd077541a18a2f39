"""A table, shared by a node's ranks and its agent, of the CPU time that steering has used on each core.

Each word is a running total. It is written only by whoever is running on that core, so two additions hardly ever race,
and one that is lost does no harm.
"""

from __future__ import annotations

# The words of a core's row: the ranks' time in the library, the agent's, and all of the ranks', with their solver's.
RANKS, AGENT, SOLVERS = range(3)
# The first row is the node's. It has the agent's time that slows the ranks although it is on none of their cores, and
# all of the agent's time once more, by what it was for: quick queries, slow views, transfers, and reports and staging.
ELSEWHERE, QUERIES, VIEWS, TRANSFERS, REPORTS = range(5)
# native/sums.c adds when the first rank left the last reduction, the longest calls since, and the last rank's step.

_ROW_WORDS = 8  # a cache line
_CORES = 512
BYTES = 8 * _ROW_WORDS * (1 + _CORES)


def row_of(core: int) -> int:
    return _ROW_WORDS * (1 + core % _CORES)
