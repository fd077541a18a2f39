# Review of the console's changed tests

A model that had not written [the change](console-loses-nothing.md) compared each changed test with its form at f1502234. No limit, timing, workload, seed or budget had changed.

| Test | Change | Verdict |
|---|---|---|
| `console/test_tabs.py`: a new tab steers though an old one was signed out | An open tab's command now applies first, and is not withdrawn | Rightly changed by the contract. It is stricter, since it now checks the log |
| `console/test_intent.py`: a command that may have left the page | **Sign out** now withdraws the command | Rightly changed, but nothing tested **Withdraw** on the sign-in form any more. The reviewer put that back, as the case `lapses`, with the old words |
| `console/test_saltmarsh.py`: signing out of a map with gaps | It takes the canvas before the panels leave the document | As strict |
| `past/test_records.py`: a series never puts two points in one column | It checks every cell, where it expected a refusal | Rightly changed by the contract, and stricter |

The reviewer also mended `console/test_words.py`, whose stand-in lacked a method that the gateway had begun to call. Its assertion is the same.
