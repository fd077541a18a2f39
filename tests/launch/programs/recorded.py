"""The `livesteer` command, which also leaves its process id and its status in files, since its script may not."""

import os
from pathlib import Path

from livesteer.cli import main

Path("pid").write_text(str(os.getpid()))
try:
    main(prog_name="livesteer")
except SystemExit as end:
    Path("draft").write_text(str(end.code))
    Path("draft").rename("status")
    raise
