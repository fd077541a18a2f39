"""With AS_DEVICE=1, importing this has arrays on the CPU treated as a device's are, however small."""

import os

from livesteer.rank.bindings.device import arrays, libraries

if os.environ.get("AS_DEVICE"):
    libraries.Jax.is_on_host = libraries.Torch.is_on_host = lambda self, array: False
    arrays._FETCHED_CELLS_MAX = 0
