# Who a console's tab is

**The problem.** A refused link fell back on the last key that the browser had, so anybody could become the owner ([bug 860](bugs/bug-860-refused-link-signs-in-as-another.md)).

| Where a new tab gets its user | Result |
|---|---|
| The browser's last key, but not after a refusal | The newest link still takes over new tabs, and its key stays on the disk |
| A stored key for each user, and a question | The owner's key is there for the next person, long after the owner has left |
| Nowhere | Safe, but each shared address and each new tab needs a new link |
| **An open tab, and a question** | Chosen. It offers only what the person at the browser could have by switching tabs |

A tab that has been refused makes no offer, even after a reload.

Browsers restore a closed tab with its storage. So each session names a random *visit*, which `localStorage` holds for its user. **Sign out** deletes the visit, and the page then discards any session that names it.
The gateways [end those sessions too](console-loses-nothing.md).

**A wrong step.** At first, reading the secret also cleared an ended session. Another tab's question could read it before the storage event came, and the tab then stayed connected, in 1 of 16 runs of the test.

## Plain HTTP

A key dies with the gateway's port, but not with the near end of a tunnel ([bug 874](bugs/bug-874-tunnels-next-holder-gets-a-key.md)). These were weighed, and only the last was built.

| Option | Result |
|---|---|
| A challenge, in place of the key | The port's holder passes it to the live gateway and back |
| A key that scripts can't export, which signs each message | After a reload the holder's own script runs in the page's origin, and signs what it likes |
| End a session when its connection drops | Each sleep of a laptop needs a new link, and the holder's page can still ask for one |
| HTTPS everywhere | A warning in the first minute of the tutorial, where the key is already useless to a thief |
| **HTTPS wherever the page isn't at the gateway's own port** | Chosen. An open page then sends nothing to another listener |

Each gateway used to make a new certificate as it started, which would have cut off a browser that had accepted the last one. The certificate is now derived from the folder's authority, and changes every 180 days.

**What no page can fix.** A browser that opens `http://` runs whatever the port's holder serves, and curl sends its header before it hears anything. None of our code has run by then.
So a token or an unused link that is given to a stranger's `http://` is lost. And a tunnel from a loopback port to the same loopback port looks to the gateway like no tunnel. There the user must type `https://`, as the manual does.
