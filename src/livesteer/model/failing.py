"""When a command that fails in two attempts has failed alike: at the same part of its group, and with the same words.

Numbers in the words don't count, since addresses, ranks and a rank's own values differ from run to run.
"""

from __future__ import annotations

import re
from typing import NamedTuple

from livesteer.model.entries import Outcome

TAKEN_BACK = "; those before it were taken back"
NOT_RUN = "; the commands after command {} did not run"
_PART = r"command \d+ of \d+: "
_ERROR = re.compile(f"({_PART})?(.*?)(?:{NOT_RUN.format('[0-9]+')})?(?:{TAKEN_BACK})?", re.DOTALL)
_NUMBER = re.compile(rb"0x[0-9a-f]*|[-+]?(?:\d[-+.e\d]*|\bnan\b|\binf\b)|[\s,]")  # or what pads and parts them
_KEPT_BYTES = 136  # a receipt has room for these, with the part and both endings
_STUMP_BYTES = len("-in")  # the most that a cut leaves of a number


def is_of_a_group(error: str) -> bool:
    return bool(re.match(_PART, error))


class _Gist(NamedTuple):
    part: str
    words: bytes
    cut: bool  # then how many words are left depends on the lengths of the numbers

    def may_be(self, other: _Gist) -> bool:
        return self.part == other.part and self.words == (other.words[: len(self.words)] if self.cut else other.words)


def _gist(error: str) -> _Gist | None:
    """None if the words were lost, and the error only says so."""
    found = _ERROR.fullmatch(error)
    if not found or ": " not in error:
        return None
    text = found[2].encode(errors="replace")
    words, cut = _NUMBER.sub(b"", text[:_KEPT_BYTES]), len(text) > _KEPT_BYTES
    return _Gist(found[1] or "", words[:-_STUMP_BYTES] if cut else words, cut)


def says_the_same(error: str, other: str) -> bool:
    """Whatever became of their groups."""
    one, two = _gist(error), _gist(other)
    return bool(one and two and (one.may_be(two) or two.may_be(one)))


def says_otherwise(error: str, other: str) -> bool:
    alike = says_the_same(error, other) and error.endswith(TAKEN_BACK) == other.endswith(TAKEN_BACK)
    return bool(_gist(error) and _gist(other)) and not alike


def fails_otherwise(one: Outcome, other: Outcome) -> bool:
    """Whether both failed, and are known to differ in how or where. One that lacks some ranks still names the first."""
    if not (one.status == other.status == "failed" and one.ranks and other.ranks):
        return False
    named = 1 if None in (one.pieces, other.pieces) else None
    return one.ranks[:named] != other.ranks[:named] or says_otherwise(one.error, other.error)
