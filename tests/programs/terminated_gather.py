"""The command line, which gets SIGTERM at the first chunk of a gather."""

import os
import signal

from livesteer.cli import main
from livesteer.client.bulk.zarr_store import ZarrSink


def write(*_):
    ZarrSink.write = lambda *_: None
    os.kill(os.getpid(), signal.SIGTERM)


ZarrSink.write = write
ZarrSink.finish = lambda _: None
main()
