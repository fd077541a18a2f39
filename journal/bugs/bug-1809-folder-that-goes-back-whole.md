# Bug 1809: a folder that had gone back whole passed for the newest

State: fixed where the machines share the user's state folder

The project's own notes [admitted it](../one-home.md#what-no-file-can-show) of the log. A model then started a run from a snapshot that kept its inode numbers, and steered it with a revoked token.

**Cause.** All the evidence was inside the folder.

**Fix.** [A witness outside it](../witness.md). Comparing the folder's path, as the finder proposed, would not help a snapshot that is put back in place.

**Test.** `tests/launch/test_witness.py`, of which five cases failed before.

**Cost.** See that page.
