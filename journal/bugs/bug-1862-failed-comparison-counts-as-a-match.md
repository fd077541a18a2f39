# Bug 1862: A branch that could not be compared with its parent ran as if it matched

State: fixed

A model found it by reading. A start from the beginning was not compared if the parent's note was missing, unreadable or slow, and never in fields on a device.

**Cause.** A failed read became an empty note, and a field that could not be sketched was left out.

**Fix.** Each of those is refused, and so is a field that only the parent could read. The waiver is now a note that holds `{}`, since a missing file can't be told from a lost one. The note is written whole or not at all, by a thread of its own.

**Wrong guess.** The first version took every field that is reached through a setter for one on a device, and so refused all BMI models. Another model found and mended that.

**Test.** `tests/system/test_what_ifs.py` removes the note, which used to let the branch run. `tests/rank/objects/test_sketch.py` has the fields.

**Cost.** A solver with fields on a device needs a checkpoint or the waiver. So does a run whose gateway doesn't see rank 0's folder, unless the note is copied. Putting the note in the log would mend that, and was not tried.
