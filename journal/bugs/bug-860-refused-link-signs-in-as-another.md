# Bug 860: a refused link or a revoked token signed in as another user

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** In a browser that the owner had used, a revoked watcher who reloaded became the owner. So did anybody with a used or made-up link.
The newest link took over all new tabs, and nobody could sign out.

**Cause.** The page kept the key that a link had bought in `localStorage`, and tried that after any refusal, so that a link could be clicked twice.

**Fix.** A tab has one secret, in its own storage. A new tab offers the users of the tabs that are open, and waits for a choice. **Sign out** ends a user's tabs [at that address](bug-883-sign-out-misses-other-addresses.md).
[The options](../console-identity.md) are recorded apart.

**Test.** `tests/console/test_signing_in.py`. Each runs over `http://` and `https://`, with several users in one profile.

**Cost.** A link that is clicked again is refused. Once a user's last tab is closed, they need a new link.
