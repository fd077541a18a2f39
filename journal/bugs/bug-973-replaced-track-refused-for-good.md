# Bug 973: a reading of a track that has just been replaced gets a final error

State: open

[The last check](../last-check.md) found it once, with seed 903 at 797c68a7 or its parent, and so judged its lending solver's run broken.

**How it showed.** The reading got `BadRequest`, with "has just been replaced; ask again".

**Fix.** None has been tried, and the cause is not traced. **It has no test yet.**

In the same check the ordinary solver's run was sound. The drifting one's broke no promise, but its judge missed two planted violations about lost shares, which is not traced either.
