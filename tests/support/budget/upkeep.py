"""The helpers that tests/budget/test_upkeep.py shares with other tests."""

import sys


def calls_in(work):
    """Of Python functions."""
    calls = []
    sys.setprofile(lambda frame, event, _: event == "call" and calls.append(frame.f_code.co_name))
    try:
        work()
    finally:
        sys.setprofile(None)
    return calls
