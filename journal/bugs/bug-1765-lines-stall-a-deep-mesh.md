# Bug 1765: a write along lines stalled a deeply refined solver for 20 s

State: fixed

A model found it in plain use. A rank had 21 patches on 11 levels, at two far corners. A write along 100 lines made one step take 21 to 23 s, and the rank grew by 975 MB.

**Cause.** Each line was followed through every cell in the box round a level's patches, whether the cell existed or not.

**Fix.** Only the rows and columns that exist are numbered, and each side is followed only through the patches that it comes near. The first alone would have cured this case, but not a diagonal of patches, which has every row. The arithmetic for a cell is the same, so old logs repeat as they ran.

**Test.** `test_lines_take_memory_only_for_the_cells_that_exist` in `tests/commands/test_edge_cases.py` allows 6.6 MB, and took 99 MB before.

**Cost.** A line on one level of 256 patches takes 0.2 to 0.4 ms more, of 1 to 2.
