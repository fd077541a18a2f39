"""The compiled kernels. Importing this package loads them all, and compiles them the first time on a machine.

They take a node's patch table and address tables (see `livesteer.model.table`). A frame may be overwritten while it
is read, so no kernel takes an index from a field's values. They run on their own copies wherever they look twice.
"""

from livesteer.views.kernels.headers import gather_bounds, locate, unchanged
from livesteer.views.kernels.layouts import layout, list_patches
from livesteer.views.kernels.samples import probe, trace
from livesteer.views.kernels.selection import select
from livesteer.views.kernels.summaries import best, blank_memo, first_bad, measure, read_jobs, shortlist, survey, total
from livesteer.views.kernels.windows import cut

__all__ = [
    "best",
    "blank_memo",
    "cut",
    "first_bad",
    "gather_bounds",
    "layout",
    "list_patches",
    "locate",
    "measure",
    "probe",
    "read_jobs",
    "select",
    "shortlist",
    "survey",
    "total",
    "trace",
    "unchanged",
]
