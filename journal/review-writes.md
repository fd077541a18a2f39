# Review of the tests that changed with setters, registered memory and thin writes

The verdicts are model-labelled, by a model that had not written these changes. It read each change to an existing test since f1502234. None changes a limit, a timing, a workload, a seed or a budget, and none had to be put back.

| Test | Change | Verdict |
|---|---|---|
| `tests/frames/test_frames.py`, edits of a static field | An array that a reader holds may be known to be torn, and must be right when it is read afresh | Rightly changed, since readers now follow a move. It did not cover a reader's private copy, which [was torn](registered-memory.md#what-a-tester-found) and now has a test |
| `tests/rank/publishing/test_edit_cost.py`, one reader's pin | The same, and twelve more edits | As strict about values, and stricter about the pin |
| `tests/simulator/seams.py` | A killed rank no longer closes its pool | Right, since a killed rank copies nothing |
| `tests/rank/objects/test_drafts.py`, handlers | Merges moved to format 5, and have twins in blocks with the same values. An assignment of the old value must fail | As strict. That assignment had lost its case in format 5, which did differ, and has one now |
| The same, reactions | Sound reactions that edit a new copy keep their values, and must now fail. Two expected failures for a reused buffer went | Rightly changed by the contract. The buffer is a stated limit, and its block is tested |
| `tests/races/test_reactions_edits.py` | An expected failure became two plain tests | Stricter |
| `tests/commands/test_against_a_model.py`, writes | A write may be `partial` for gaps if Shapely finds one | Rightly changed. It doesn't demand or limit gaps, which `test_thin_regions.py` does |
| The same, regrids | A cell that is no longer hidden gets the finest saved values | Rightly changed, and as exact |
| `faults/abacus/model.py` | The model expects `partial` for a box between two rows of centres | As strict. It predicts one outcome, from its own cells, and agrees with the manual |
