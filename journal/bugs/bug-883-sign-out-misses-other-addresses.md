# Bug 883: **Sign out** leaves tabs at another gateway signed in

State: open

**Found by.** A model, testing a fix.

**How it showed.** After signing out at one gateway, tabs at another, and at the same one over `https://`, went on steering.

**Cause.** A browser keeps each origin's storage apart, and the gateways aren't told.

**Fix.** Not tried. It needs sessions that gateways store and share, and a way to tell this browser's from the same user's elsewhere. The button and the manual say what it does.

**Test.** `test_signing_out_ends_a_tab_at_another_address`, in `tests/console/test_signing_in.py`, is expected to fail.

**Cost.** None.
