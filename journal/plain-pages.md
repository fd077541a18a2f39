# Plain pages, and the port's next holder

**The problem.** A page at `http://` sent a pasted token to whoever held the port by then ([bug 121](bugs/bug-121-plain-http-gives-token-to-port-holder.md)).
A tunnel that keeps the gateway's port can't be told from a local browser, so its next holder could get a session key ([bug 874](bugs/bug-874-tunnels-next-holder-gets-a-key.md)).

| Option | Result |
|---|---|
| Print and serve only `https://` | Tried with the demo's link: Chromium stops at `ERR_CERT_AUTHORITY_INVALID`, so the link no longer opens. A user who learns to click through that also accepts a stranger's certificate |
| Revoke a token that arrives in the clear | The gateway never sees one that went to a stranger. It would only cut off programs that use `http://` on their own machine, as the manual allows |
| Prove the token by an HMAC with its digest | The digest is no secret. Session keys and tile addresses hold it, so anybody with a tile address could steer |
| Refuse tokens in a plain page | Safe, but each user with a token on the gateway's machine meets the warning |
| Seal the token with a key that dies with the port | A page that stood open through a resume could sign in no more |
| **Seal it with a lasting key, over a challenge that dies with the port** | Chosen |
| **Print `https://` under SSH** | Chosen. The browser is then on another machine, and the manual's tunnel has that warning anyway |

**The seal.** The page fetches the gateway's public key as it loads, so that key is as trustworthy as the page's own code. It uses ECDH on P-256 and AES-GCM, from the browser's WebCrypto and from `cryptography`.
The private key is derived from the folder's authority, the host's name and the gateway's own address. So it outlasts a resume, and another gateway of the run can't open the seal.
The challenge is fetched at each login and needs no trust. A stranger can't give the one that a later job will have.

**Cost.** A login with a token took 17 ms more in the page, as the mean of 20 on a busy machine. A plain page makes one more request as it loads.
Browsers give WebCrypto to a plain page only at a loopback address, so one at the machine's own name asks for a link or `https://`. A page from another folder's run must be reloaded.

**What stays open.** If the stranger serves the page, or the client is curl, none of our code runs. And a tunnel's next holder can pass a key or a seal on to the live gateway, since without TLS nothing ties either to the page's socket.
