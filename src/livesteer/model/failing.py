"""When a command that fails in two attempts has failed alike: at the same part of its group, and with the same words.

Numbers in the words don't count, since addresses, ranks and a rank's own values differ from run to run.
"""

from __future__ import annotations

import re

from livesteer.model.entries import Outcome

TAKEN_BACK = "; those before it were taken back"
NOT_RUN = "; the commands after command {} did not run"
_PART = r"command \d+ of \d+: "
_ERROR = re.compile(f"({_PART})?(.*?)(?:{NOT_RUN.format('[0-9]+')})?(?:{TAKEN_BACK})?", re.DOTALL)
_NUMBER = re.compile(rb"0x[0-9a-f]+|[-+]?\d[-+.e\d]*")
_KEPT_BYTES, _COMPARED_BYTES = 136, 112  # a receipt has room for the first, with the part and both endings


def is_of_a_group(error: str) -> bool:
    return bool(re.match(_PART, error))


def gist(error: str) -> tuple[str, bytes] | None:
    """The part and the words. None if those were lost, and the error only says so."""
    found = _ERROR.fullmatch(error)
    if not found or ": " not in error:
        return None
    return found[1] or "", _NUMBER.sub(b"", found[2].encode(errors="replace")[:_KEPT_BYTES])[:_COMPARED_BYTES]


def says_otherwise(error: str, other: str) -> bool:
    gists = gist(error), gist(other)
    return all(gists) and (gists[0] != gists[1] or error.endswith(TAKEN_BACK) != other.endswith(TAKEN_BACK))


def fails_otherwise(one: Outcome, other: Outcome) -> bool:
    """Whether both failed, and are known to differ in how or where. One that lacks some ranks still names the first."""
    if not (one.status == other.status == "failed" and one.ranks and other.ranks):
        return False
    named = 1 if None in (one.pieces, other.pieces) else None
    return one.ranks[:named] != other.ranks[:named] or says_otherwise(one.error, other.error)
