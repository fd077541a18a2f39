"""The compiled kernels. Importing this package loads them all, and compiles them the first time on a machine.

They take a node's patch table and address tables (see `livesteer.model.table`). A frame may be overwritten while it
is read, so no kernel takes an index from a field's values. They run on their own copies wherever they look twice.
"""

from livesteer.views.kernels.samples import cut, locate, read_cells, read_cut, trace
from livesteer.views.kernels.selection import list_patches, select, split, uncover
from livesteer.views.kernels.summaries import best, blank_memo, first_bad, measure, read_jobs, recall, shortlist, total

__all__ = [
    "best",
    "blank_memo",
    "cut",
    "first_bad",
    "list_patches",
    "locate",
    "measure",
    "read_cells",
    "read_cut",
    "read_jobs",
    "recall",
    "select",
    "shortlist",
    "split",
    "total",
    "trace",
    "uncover",
]
