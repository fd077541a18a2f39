"""A client that stops itself after it has written the first chunk of a gather."""

import os
import signal
import sys

import livesteer
from livesteer.client.bulk.zarr_store import ZarrSink

write = ZarrSink.write


def write_and_freeze(self, *args):
    ZarrSink.write = write
    write(self, *args)
    os.kill(os.getpid(), signal.SIGSTOP)


ZarrSink.write = write_and_freeze
livesteer.connect(sys.argv[1], timeout=60)["water"].gather("age", out=sys.argv[2], timeout=3, streams=1)
