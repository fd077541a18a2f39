# Secrets that die with their issuer

**The problem.** `livesteer run` printed the owner's token in the console's link. In a batch job that line went to a file of mode 0644, and the token
still steered after `--resume`. The browser held the same lasting token, so riddles and a pad guarded it from whoever took the port next, and
a link that was opened afresh couldn't be guarded at all ([bug 121](bugs/bug-121-plain-http-gives-token-to-port-holder.md)).

**The rule.** A link holds a ticket, which works once, within ten minutes, at the gateway process that gave it. The browser trades it for a session key.
The key is signed with a secret that exists only in the memory of the process that holds the port. A stranger can have the port only once that secret is gone.

| How long a session lasts | Result |
|---|---|
| As long as the token, as before | Needs `front/proofs.py` and `token.js` (118 lines), which can't guard a fresh link |
| As long as the gateway's process | Safe. But each restart would sign everybody out, and with it stop the commands that their tabs were repeating through the outage |
| **As long as the port is held** | Chosen. The supervisor makes the secret as it takes the port, and its forks inherit it |
| Stored in the log or the folder | Outlasts the port, and so is worth stealing |

**The cost.** A resume is a new supervisor, so an open console at `http://` needs a new link. An unsupervised gateway's restart costs the same. Over `https://`
the browser checks who listens, so a tab that was given a token keeps it.

People click a printed link twice. So the key that a ticket bought was kept for the browser's other tabs, and a used link fell back on it.
That was [a mistake](console-identity.md). That page and [the one on revocations](revocations.md) also revise what follows on tunnels, the log and printed tokens.

**Plain HTTP.** Refusing lasting tokens there was weighed. curl sends its header before any refusal, so that would protect nothing, and would break tunnels.
Revoking a token that arrives in the clear would make it useless to a listener, but one mistyped URL would cut off everybody who shares it.
The manual's curl examples use `https://` and the folder's `ca.pem`, which is one more option. `LIVESTEER_ALLOW_PLAIN_HTTP` is gone, since a proxy can do the same.

**What no rule closes.** A token that its user gives to `http://`, by curl or in a page, goes to whoever holds the port: none of our code has run by then.
Nor does a supervisor hold the near end of a tunnel. Its next holder can be sent a session key, or an unused ticket, which works until the job ends.

## Tokens of earlier releases

Release 8e7a9b2 revoked a token by deleting its file, which left it working in copies of the folder ([bug 450](bugs/bug-450-old-revocation-not-spread.md)).
A copy can't know that, so the default is turned round: an earlier token counts only where the original folder vouches for it. `init`, `run` and `demo`
mark those that their folder has, and so does `token adopt`. Release 8e48277 wrote the folder's inode in `cluster.json`, so its original folders need no step.

Keeping the list of tokens in the log was weighed. It would replace `front/revocations.py` (73 lines), but revoking would then need a quorum, and a token outlasts its run's log.
It would not have closed bug 450 either, since some folder must give the log its first list.

**A wrong step.** I first had the gateway rewrite the files as it started. The test of a stalled folder then hung, as [bug 226](bugs/bug-226-slow-token-folder-locks-all-out.md) had. The gateway now only reads.

An owner's token that an earlier release printed is kept too, since connection files that were handed out hold it. The changelog says to revoke it.

**Tests.** `tests/front/test_sessions.py` and `test_earlier_tokens.py`, and in Chromium `tests/console/test_port_holders.py` and `test_access.py`.
