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

Each session has a name, which its key, its tickets and its tile addresses carry. The list only grows, and a watcher can add to it, so each token has a share of it (see [below](#what-a-tester-found)).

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

## What a tester found

A model that had not written the change repeated the twelve faults in Chromium, on `livesteer demo`, and then tried variants. Each fix below has a test that failed without it.

| Find | Kind | What it takes | Cause | From this change? |
|---|---|---|---|---|
| One watcher kept everybody from signing out. Revoking its token, as the message advised, did not help | Refuses ordinary use | A script, for 55 s | All tokens shared one limit of 10,000, and the folder passed the list on to its later runs | Yes |
| A tab that was open before the upgrade kept its token, and its **Sign out** ended nothing at the gateway, with no word | A session outlasts its end | HTTPS and an upgrade | The page took a receipt only for a secret that had just been pasted | Yes |
| A tab said that a command was "no longer being sent", and then it applied. So did a closed tab's | A command applies against the page's word | Two tabs whose sessions lapsed, and a sign-in within 10 s of the first tab's going | The waiting tab trusted an old answer | Yes |
| Python's `series` would build a table of any size: 1.3 GB for 32 MB of values | Could exhaust the client's memory | New points at most steps of a long record | Only a gateway's page was bounded, and not the client's join | Yes |
| A plot offered 2,048 of a record's 3,000 points, with no word | Hidden information | A large point set | The list's limit had no note | No |

### The list of ended sessions

The log writes the whole list at each change, so its cost grows as the square of its length. With three gateways, 4,948 sessions that were ended four at a time grew the folder by 866 MB, and the median ack went from 16 to 32 ms on a busy machine. The owner's revocations still worked.

| Option | Result |
|---|---|
| Prune by age | A key that was given over HTTPS has no age limit, so a pruned session would come back |
| Revoke a token that passes its limit | A sign-out could lock out the owner, or colleagues who share the token |
| Keep sessions only in the log | A restore from an older backup would revive them |
| **A share for each token** | Chosen. A session's name begins with its token's id, and has 20 characters where it had 64 |

A token may end 1,000 sessions in a run. Ending those one at a time grew the folder by 33 MB, left the ack as it was, and kept nobody else from signing out. A limit of 20,000 in all keeps the list, at about 420 KB, well inside one etcd request; it takes twenty tokens to reach it.
A revoked token's sessions need no place, so the message's advice now works. A folder's next run deletes the names from `tokens/`, and an earlier run that is resumed gets them back from its log.

### What held

- Faults 1 to 11 were gone with one gateway and with three. The plot's CSV equalled Python's series in 6 of 6 comparisons.
- Fault 12 remains, and is disclosed. At steps of 4.7 ms an accepted gauge kept 70% of its steps, and its row said so. At about 8 ms it kept all, in 3 runs of 3. With no pacing it was refused.
- Four tabs sent sets and forcings, and withdrew some, at a frozen gateway. The log had the right commands in the right order in 12 rounds of 12.
- The list of running forcings equalled the parameters that were really changing in 155 random rounds of forcings, sets, groups, schedules, alarms and cancels. A resume that skipped the ending `set` brought **Cancel** back.
- Signing out held with another gateway frozen, after the run's end, across a resume, and after another run of the folder. While etcd had no quorum, the other gateways served the tiles, and the page said that it was still signing out.
- Series of points that came and went, down to none, were right in every cell and in CSV. That covers scalars, vectors, integers, ids above 2^53, and a store that f1502234 wrote. They also converted to xarray and NetCDF, except for masked integers above 2^53, which are refused.
- Such a series was right in 40 seeded simulator runs of 40, with resumes, killed gateways and agents, and points that changed ranks.

### Still open

- A command that waits through Ctrl-C and a resume is refused, with "the run has ended", if it reaches the gateway before the ranks do. A page over HTTPS reconnects by itself, so a solver that starts slowly meets this. The page shows the refusal, and f1502234 does the same.
- A record in which half of 300 points are new at each step can't be plotted, since its table is too large. Python can read it a few steps at a time.
- A record that lists `ids` keeps nothing while one of them is missing, unless it has `allow_unknown`. The status says so meanwhile, and the steps are listed as a gap.
