# Bug 1801: revoking in a run's old folder revoked nothing

State: fixed

A model found it in release 0.3.0. After a take-over of a local run, `token revoke` in the parent printed "Revoked", and the token went on steering. So it did once a copy had taken over the log.

**Cause.** A local gateway's silence was ignored, since it "must read this folder". That holds only for the log's home.

**Fix.** In a folder whose log has ended, the command fails and names the new one. If a copy has a local run's log, the token is revoked there too. I first made that case fail as well, which also refused a folder that had only been renamed.
A restore and a take-over move the tokens by one function, with the revocations of every old folder. A take-over from a copy used to bring back what the home had revoked.

**Test.** In `tests/launch/test_taking_over.py`, the tests of the tools, the tokens and a local run.

**Cost.** A restore into a new folder now keeps the tokens, if it can read the old one.
