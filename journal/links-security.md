# Proving both ends of a link

## The problem

A child sent the run's secret in the clear to whatever held its parent's port. On a shared login node any user can hold a port
while its role is down, and the secret lets them read the simulation, falsify answers and inject commands. Researchers' tokens
crossed the network in the clear too, unless the operator had a certificate. The documented `ssh -L 7400:c001:7400 login1` hid
that from the client, which saw only 127.0.0.1.

Whatever replaced this would be paid for by compute nodes, for every message and byte, out of the 5%.

## The options

`python experiments/links/protection.py`: two processes under uvloop, a 200-byte question and its answer. Microseconds, medians of
five runs, on a machine with VAES and other work running.

| Link | 200 B: answerer's CPU | Round trip | 500 kB: answerer's CPU | Asker's CPU | Round trip |
|---|---|---|---|---|---|
| Plain TCP | 25 | 63 | 77 | 55 | 102 |
| AES-GCM around each message | 26 | 66 | 107 | 91 | 170 |
| TLS 1.3 | 30 | 72 | 208 | 206 | 384 |
| Unix socket | 21 | 56 | 75 | 69 | 137 |
| Unix socket with a 1 MiB buffer | 21 | 58 | 47 | 51 | 86 |

- **A challenge and response, then plain TCP,** costs nothing. But whoever holds the port can pass the exchange on to another
  real parent and then take over the connection, unless the proof is tied to the path. It was not built.
- **AES-GCM around each message** adds 0.06 CPU s/GB. It needs a handshake and a record layer of our own, which is just what
  should come from a library.
- **TLS** adds 5 µs to a message and 0.26 CPU s/GB. Between virtual machines a message already takes 340 µs or more and
  sending takes 2.5 to 3.8 CPU s/GB, so that is 2% and under a tenth more. On one machine it nearly quadruples a window's round trip.
- **The kernel's TLS** would keep `splice`, but this kernel doesn't offer it, and it can't be counted on elsewhere.

So links between machines use mutual TLS, with the authority that was already derived from the secret for etcd, under another
name. Within a machine they use a Unix socket and check the other end's user with `SO_PEERCRED`. That user can read the secret
anyway. It is cheaper than the plain TCP that it replaced, but only with the larger buffer.

I first meant to run the TLS handshake on loopback and then drop to plain text if both ends saw the same addresses. Two machines
can both have a 127.0.0.1 with the same ports, so that proves less than it seems to.

The socket's name is in the abstract namespace, and is a keyed hash of the advertised address. So nothing has to know whether an
address is local: a dialler tries the name, and a refusal, which takes microseconds, sends it to TLS. Another user who takes
the name gains nothing but that.

A profile later showed TLS inside one machine. A child that started before its parent was refused the name, spent 30 ms
making its certificates, and then found the parent's port open, so the link stayed on TLS for life. Now the port is dialled first, and the name
tried once more before any certificate is made.

## Whose TLS transport

The event loop's own was used first. `experiments/links/crowding.py` then showed that it takes 290 to 330 kB for each connection, so
500 clients took a gateway to 206 or 229 MB. It also leaves out of its count of unsent bytes what it has handed to the socket's
transport. `wire/tls.py` drives the same `ssl.SSLObject` a record at a time.

| | The loop's | Ours | Ours, writing every 8 records |
|---|---|---|---|
| Memory for a connection, kB | 287 | 63 | Not measured again |
| 200 B: answerer's CPU, µs | 36, 31 | 35 | 30 |
| 500 kB: answerer's CPU; asker's, µs | 221; 216 | 245; 250 | 236; 249 |
| 500 kB: round trip, µs | 408, 399 | 463 | 331 |

It costs a tenth more for each byte, and is quicker only because the peer decrypts while the rest is encrypted.

## Bulk data

A TLS socket can't be spliced, so between machines a gather's bytes now pass through the agent's and the gateway's memory.
The gateway's loop does the encryption for streams that it accepts. In an agent that would have charged the sending to upkeep,
where no pacing applies, so there each stream's own thread does it.

## Researchers' tokens

A client has only a URL and a token, so the token carries the trust: it starts with 144 bits of the hash of the gateways'
certificate. The client asks for that certificate by a fixed server name, compares it, and only then sends the token. It does so
for 127.0.0.1 too, which may be a forwarded port or another user's process. The certificate belongs to the folder and not to the
run, because tokens outlast runs.

Browsers and curl can't do this. The port tells TLS from plain text by the first byte, serves both, and refuses plain requests
that come from another machine. The console's page is redirected to `https://` before its script can send the token. A script
that is pointed at `http://` on another machine still sends its token, since HTTP speaks first, but
gets 403 and so is mended. Plain HTTP on loopback stays, since the tutorial and the console rely on
it. There another user who holds the port while the gateway is down can still be sent a token by a browser or curl.
