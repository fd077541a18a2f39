# Bug 2261: a take-over dropped commands that the witness knew of

State: fixed

A model put an older copy in a folder's place, and took it over. The tool named no loss, and the branch had one of four acked commands. A backup and its restore did the same.

**Cause.** Only gateways read [the witness](../witness.md).

**Fix.** A restore and a take-over count its marks with the folder's own, so they ask for `--accept-loss`. `backup` still doesn't heed it. Nor does a restore that can read none of the run's folders.

**Test.** Two cases in `tests/launch/test_successions.py` failed before.

**Cost.** Going back to an older copy by a restore needs `--accept-loss`, as the gateway's refusal already said. A state folder that hangs costs a second at each of a few looks.
