# Bug 103: A duplicated tab applied a withdrawn command, and two tabs reordered commands

State: fixed

Found by a model, testing the console. During an outage, one tab said "It will never apply" while its duplicate went on to send the
command. Commands that waited in two tabs applied in reverse in 4 of 6 tries.

**Cause.** A tab took itself for the only holder of a command, though Duplicate copies `sessionStorage`. Each tab reconnected after its
own random wait.

**Fix.** Tabs share an outbox in IndexedDB. A command leaves only with a `born`, which it gets in a transaction, when it is the oldest
and isn't withdrawn. So a withdrawal without one is true of every tab. A tab that finds its record gone sends `void`, and reports the log's
answer. A record that no tab has touched for 10 s is withdrawn in the log by the next command, which then goes ahead.

**Not chosen.** `localStorage` has no transactions across processes, and Web Locks are absent from pages behind a plain HTTP proxy.
Sending a closed tab's command for it would double one that the user had looked for in the history and sent again.

**Tests.** `tests/console/test_tabs.py`, in Chromium with real duplicates: all five failed before and pass now.

**Cost.** A command waits up to 10 s behind a tab that was just closed. If the browser puts a tab to sleep with a command unsent, a later
one from another tab withdraws it, and the tab says so. Another browser, or another name for the host, is another client.
