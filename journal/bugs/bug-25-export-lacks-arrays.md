# Bug 25: an export lacked large arrays, and couldn't be replayed

State: fixed

The project's own notes admitted it, and a model that tested the operator's tools showed it. The export said only "Wrote", and its replay failed once the run's folder was gone.

The log holds only an array's name, and an export copied only the log.

An export now holds the arrays too, in a table of its own, so it is still one file. They come from the gateways' folders, an earlier export at the same
path, or a running gateway, and each is checked against its SHA-256. If one can't be found, the file is written and the command fails, saying
which commands lack theirs. A gateway that is given an export as its log takes the arrays out again.

While here I found that an export of a rolled-back log replaced an earlier export that held more, which might be the newest copy left. That is now refused.

`tests/log/test_exports.py` shows all three, and failed on the last release.

Cost: an export is as large as the log and its arrays together.
