# The console loses, reorders and hides nothing

A model tried the console as a new user would, and found twelve faults. Every number on the page was right. The faults were in commands that waited, in signing out, and in what the page left unsaid.

## A waiting command belongs to its user

**The problem.** With the gateway frozen, a forcing and then a `set` from another tab applied in the wrong order, in 3 tries of 3. The page asked the gateway to read the file before the command had a place in the outbox.
After a resume, a tab that signed in withdrew the command of a tab that had yet to, in 2 tries of 2. **Sign out** left a command on the form for the next person.

A forcing now enters the outbox with its file, and the gateway reads the file when the command's turn comes. So the banner, **Withdraw**, a reload and the order all work as for any command.

| What a later command does about one in a tab whose session has ended | Result |
|---|---|
| Withdraw it after 10 s, as before | It loses a command that the banner had promised to send |
| Wait for that tab | A forgotten tab blocks its user ([bug 256](bugs/bug-256-signed-out-tab-blocks-others.md)) |
| Send every earlier command, even a closed tab's | The simplest, but a command from yesterday would apply unseen |
| **Send it if its tab is open, and withdraw it if the tab has gone** | Chosen. An open tab shows the command, with **Withdraw** |

Tabs used to show that they were alive by a timer. Browsers slow a hidden tab's timers, and a tab that waits for a resume is usually hidden. So the waiting tab now calls the other, and counts missed answers rather than seconds.
The cost is that a tab which closed long ago holds the next command up for 10 s. Web Locks would be exact, but a page over plain HTTP has them only at `localhost` or a loopback address.

## Signing out revokes a name

**The problem.** A key was a signature of the token's digest, so all sessions of one token had the same key, and none could be ended alone.

| Where the end of a session is kept | Result |
|---|---|
| In the gateway's memory | A restart revives it, and other gateways go on serving its tiles |
| In memory that the supervisor shares with its gateways | It outlasts restarts, but tile addresses would have to end with the job, and work at one gateway |
| **Among the revoked tokens** | Chosen. The log, the folder and the gateways already keep and spread that list |

Each session has a random name, which its key, its tickets and its tile addresses carry. The list only grows, and a watcher can add to it, so a gateway refuses to list more than 10,000.

The page can't use its key to sign out: the gateway may be down, the tab may be closed, and nothing of use may stay in the browser. So each sign-in leaves a *receipt* in `localStorage`, which is the session's name with a signature, and can only end it.
The browser hands in the receipts of ended visits until a gateway has logged them.

Over HTTPS the page kept a pasted token, so that it outlasted the job. No sign-out could end that, so the page now keeps a key that is signed with the run's secret.

The run's panels leave the document at a sign-out. A reload would also clear the scripts' memory, but during an outage it ends at the browser's error page, where nothing hands in the receipts.

## A series of points is a table by id

The store already ends a stretch where the ids change, and keeps the ids with each reply. So the gateway reads one reply for each set of ids, and spreads the values over all of them, with a mask. The client joins pages by the same function. Stored data are unchanged.
A page ends after 256 changes of ids. One whose table would pass 48 MiB is refused, with the advice to ask for fewer steps.

## Running forcings

The page worked out which forcings were running from the newest 100 commands, so it lost older ones.

| Who knows | Result |
|---|---|
| The page, from the whole log | Every tab would download it |
| The ranks | Exact, even for a series that has run out, but it needs a new report through the tree, and a dead run has no ranks |
| A list in the log's snapshots | Older snapshots lack it |
| **The gateway, from each entry once** | Chosen. It reads nothing until a console asks, and begins again after a resume |

The first reading of 6,338 commands took 71 ms, and the next 1 ms. As before, a series that has passed its last point keeps its **Cancel**.

## What was only unsaid

An address now names the run, and each record by its index. An alarm shows its action and that action's outcome. The status already said that a resumed run was catching up, but only in **Health**, at the foot of the side panel; that is now a banner.

One gauge kept a third of its steps when steps took 3 to 7 ms. Refusing it would refuse ordinary use, and keeping every step would break the budget. So the form no longer promises every step, and the record's row says when steps have been left out.

The tests are `test_tabs.py`, `test_signing_out.py` and `test_nothing_hidden.py`, in `tests/console`.
