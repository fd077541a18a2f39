"""The command log: the only state of a run that can't be rebuilt.

Names are imported on first use, so a rank that replays a log never loads asyncio or an HTTP client.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from livesteer.log.command_log import CommandLog
    from livesteer.log.exporting import export, export_run
    from livesteer.log.home import log_path
    from livesteer.log.opening import open_log
    from livesteer.log.records import Refusal
    from livesteer.log.rules import Forgotten, Refused, Submission
    from livesteer.log.script import read_script

_HOMES = {
    "CommandLog": "command_log",
    "Forgotten": "rules",
    "Refusal": "records",
    "Refused": "rules",
    "Submission": "rules",
    "export": "exporting",
    "export_run": "exporting",
    "log_path": "home",
    "open_log": "opening",
    "read_script": "script",
}

__all__ = [
    "CommandLog",
    "Forgotten",
    "Refusal",
    "Refused",
    "Submission",
    "export",
    "export_run",
    "log_path",
    "open_log",
    "read_script",
]


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module 'livesteer.log' has no attribute {name!r}")
    return getattr(import_module(f"livesteer.log.{_HOMES[name]}"), name)
