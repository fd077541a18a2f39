# Bug 580: a pushed update could lack its client's confirmed command

State: fixed

Found by a model, on real processes, on the day that updates were first pushed. No release has it.
In one trial with two resumes, three WebSocket clients got 685 updates from before a command that they had been told was applied. In another they got 8, among them partial ones that had waited 2 s for a silent node.

**Cause.** A subscription went by what its connection had seen when it opened. The Python client checks each update itself, which hid that from the tests.

**Fix.** The gateway asks the connection at each update. That must have every confirmed command, and be no older than any step that the connection had seen at the update before.
A subscription that was waiting for a resumed run to repeat a command was never ended if that run ended first. It now gets a final `unavailable`. That was found by reading.

**Not chosen.** An update could be held to the newest step of every answer so far. Then a quick subscription would starve a slower one on the same socket.

**Tests.** The last four in `tests/front/test_updates.py`, which all failed before.
