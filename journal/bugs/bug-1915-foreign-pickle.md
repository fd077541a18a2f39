# Bug 1915: a BMI branch ran code from another user's pickle

State: fixed

A model found it by reading. A branch loads the checkpoint that its parent's log lists, and loading a pickle runs code.

**Cause.** Nothing asked whose file it was.

**Fix.** The driver refuses a file that belongs to anybody but the user or root. A branch's copy always belongs to its maker, so copying a foreign file leaves a mark beside it, `NAME.foreign`, which branches of that branch inherit. Deleting the mark is how a user says to trust it. The owner is read from the open file, so swapping a link doesn't help.

**Options.** Testing only the loaded file's owner passes every branch's copy. Signing with a key in the user's home would refuse their own earlier checkpoints, and those from their other machines. No list of safe classes can cover arbitrary models.

**Test.** `test_another_users_pickle_is_loaded_only_once_it_is_trusted` failed before. It needs root.

**Cost.** A pickle that a user has copied by hand counts as their own.
