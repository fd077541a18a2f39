"""A large folder of tokens is listed only when it may have changed."""

import time
from types import SimpleNamespace

from livesteer.front import tokens


def test_a_revocation_is_seen_at_the_next_sweep_though_a_quiet_folder_is_not_listed(tmp_path, monkeypatch):
    def sweep():
        clock[0] += 0.25
        assert keyring.refresh(60, if_changed=True)

    issued = [tokens.issue(tmp_path, f"user{it}", False) for it in range(120)]
    keyring, clock, listings, valid = tokens.Keyring(tmp_path), [1000.0], [], tokens._valid
    monkeypatch.setattr(tokens, "time", SimpleNamespace(monotonic=lambda: clock[0], time=time.time))
    monkeypatch.setattr(tokens, "_valid", lambda *args: listings.append(clock[0]) or valid(*args))
    for _ in range(40):
        sweep()
    assert len(keyring.permits) == 120 and max(listings) < 1004
    home = tmp_path / tokens.FOLDER_NAME
    while tmp_path.stat().st_ctime_ns <= home.stat().st_ctime_ns:  # The real clock has to move on too.
        tmp_path.touch()
    tokens.revoke(tmp_path, "user7")
    sweep()
    assert len(keyring.permits) == 119 and tokens.digest_of(issued[7]) not in keyring.permits
