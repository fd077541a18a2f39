# Bug 981: `pip install` kept the old release, and exited with 0

State: fixed

A model found it, upgrading from cdf9a99a by a wheel and by a git URL, with and without `--upgrade`. Earlier releases had it too.

**Cause.** Every release was version 0.1.0, so pip had nothing to do. Editable clones, which all tests use, hid that.

**Fix.** This one is 0.2.0. The same model found two editors' notes in the changelog, which are gone.

**Test.** `tests/test_version.py` failed before. The finder's script installs both releases.

**Cost.** None.
