# Bug 2281: a BMI branch joined the lazy copies of a pandas table

State: fixed

A model found it, and release 0.3.0 has it too. A model kept `before = table["level"]`, which pandas 3 treats as a copy. In a branch with no change it followed the table, and a total was 15 where the parent's was 16.

**Cause.** Saving keeps shared memory shared. pandas counts the sharers by weak references, which no pickle holds, so it wrote in place.

**Fix.** A table or series that had a sharer when it was saved gets one at the load, which is kept alive. So pandas copies before its first write. Earlier checkpoints don't say which had one, and load as they did.

**Options.** Saving deep copies would part a table from the NumPy arrays that view it. Refusing to save would leave ordinary models with no checkpoint.

**Test.** `test_a_lazy_copy_of_a_table_parts_from_it_as_it_would_have` failed before.

**Cost.** The branch keeps the saved values of such tables in memory. Saving reads pandas' private `_mgr`, and if that changes the save fails with a message.

**Old checkpoints.** The loader now sees each table, so it could give every one a sharer. But an old file shows only that memory was shared. Two tables that were made from one array with `copy=False` look just like a lazy copy, and would then be parted. That trades one wrong answer for another, so it was not built.
