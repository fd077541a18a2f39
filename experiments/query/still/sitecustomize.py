"""For `capacity.py`. It stops Saltmarsh's stencil after two steps, so that one core can step a mesh of any size.

With LEAN set, the load's processes don't unpack their replies, so that two cores can send more than is served.
PRICE replaces the price of a spare core, so that the budget runs short first.
"""

import os
import sys

if "saltmarsh" in sys.orig_argv:
    from saltmarsh.model import Model

    run = Model._run_stencil
    Model._run_stencil = lambda model: run(model) if model.step < 2 else None
elif os.environ.get("LEAN") and "forkserver" in sys.orig_argv[-1]:
    import bench.load
    import livesteer.client.reply

    livesteer.client.reply.PACKING = ()
    bench.load.compact = lambda kind, reply: None
elif os.environ.get("PRICE"):
    from livesteer.grant import constants

    constants.SPARE_PRICE = float(os.environ["PRICE"])
