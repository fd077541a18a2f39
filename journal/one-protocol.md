# Releases never mix in silence

## The problem

A model restarted one agent of a cdf9a99a run with f1502234. Then 264 of 320 replies were false and named nothing as missing: a probe gave NaN, and a sum was 39% of the truth.
The key by which a query names an object had changed, so the node seemed not to hold the object. Both releases said that their protocol was 4, since raising that number was left to memory.
Raising it was not enough, because a mismatch only added a line to the status. In a rolling upgrade, no client's error named a version.

## The rule

Two parts work together only if they have one protocol number, and each names its release before it says anything else. `model/release.py` has the number, the version and the one sentence of refusal.

| Pair | How the newer side refuses | How the older side is kept out |
|---|---|---|
| Child and parent | The parent answers `Hello` with `Denied`, and lists the child in the status | An old parent accepts anybody, so the child leaves one whose first answer names no release |
| Rank 0, a tool or a gateway, and a gateway | `Denied`, which an old rank raises with its text | They greet with `Call`, which an old gateway can't decode. It hangs up before it reads the request |
| Python client and gateway | `Unauthorized`, on which every release gives up at once | The client checks the release in `Session` |
| Ranks and their agent | The node's folder in shared memory has the protocol in its name, so they never meet. Each looks for the other's live folder, in order to name it | The same |
| Ranks of one job | The first collective of `attach` compares releases | It is a minimum, as the old first collective was, to which new ranks give more than any old one did. The new ranks print both versions and end the job |
| A gateway and the keeper of a log's member | It doesn't refuse. The member's name in etcd holds the keeper's release, and the status lists another protocol as a problem | It isn't |

HTTP and WebSocket clients are not checked, since their JSON is a documented interface.

## Options

| Option | Why not |
|---|---|
| Keep one folder, and have the agent check a word in each rank's file, as before | The agent also writes commands to the node's mailbox, and an old agent can't be taught to stop. Each reader and writer would need the check. A folder for each protocol needs none |
| A new magic number for each link | It is one line, but the other side only sees a closed connection, and can name no version |
| Add a field to the callers' `Hello` | A caller sends its request with its greeting, so an old gateway would have begun an attempt before the caller could object |
| Refuse any other version, and not only another protocol | A fix that changes no message could then not be rolled out one role at a time |
| Serve the previous release's clients | It needs a second set of messages, kept only for old programs |

## The test that raises the number

`tests/wire/test_protocol.py` hashes the shape of every struct on the wire and in shared memory, the places of shared memory's words, and one query key. `protocols.json` has the hash for each number.
It can't see a change of meaning with no change of shape, or a layout that only the C code knows.

## Wrong guesses

- The agent first reported foreign ranks in its roster. An agent that reads no rank sends no roster, so the status said nothing, which only the test with real 0.2.0 processes showed. The release now rides in the timings.
- Ranks first tested for an old agent by taking an exclusive lock on its folder. Two ranks that did so at once would have taken each other for the agent, and refused a sound start. They now take a shared lock on the agent's own lock file.
- The two collectives that `attach` gained moved the simulator's timeline, and one race script failed. It needed two queries to arrive with no frame between them, which had been luck: 1 of 80 start times failed. Freezing the gateway for 2 ms did not help. The script now sends them just after a frame, and 80 of 80 pass.

## What is left

An old release that reads a new folder fails on a field of `cluster.json` that it doesn't know, and names no version. A new tool that calls an old gateway can only say that it hung up, as those releases do.

## What a tester found

A model that had not written the change mixed real processes of f1502234 with this release, on three nodes with one gateway or three.

| Find | Kind, and what it takes | Cause | From this change? | Now |
|---|---|---|---|---|
| A job of two releases hung, and printed nothing | A hang. Rank 0 is new and another is old: 6 of 6 jobs. With an old rank 0 and no run's folder, 2 of 2 hung on a false error | The check read only the lowest rank that had data, and new ranks always had some | Yes | The first minimum shows an old rank anywhere, and the job ends. Our first fix only raised, and 10 of 10 jobs then hung after the message |
| Old `livesteer log` processes served new gateways, while the status showed one version and no problem | Commands stop. The operator restarts every role but those. After 60 s the members' audit took format 6 for damage. With three old members the log lost its quorum. With one, it started over again and again, and the status never showed it | A running member's port is etcd's own, so nothing named the keeper's release | No, but the new format brought it out | The status names the member and both versions within seconds |
| Rank 0 blamed `/dev/shm` when an old agent had started after it | A wrong cure. Roles start in any order | Only `attach` looked for an old agent | Yes | The warning names both versions |

For the log's members, a key in etcd would outlive the keeper that wrote it, and would add a write to each start. etcd publishes a member's name anew at each start.

These held:

- Three upgrades under a running solver (gateways first with one and with three, and agents first) gave no wrong sum. All 7 acked commands kept their steps through the resume.
- The manual's upgrade kept a track, a record and a parameter whole.
- `ready`, `status`, `query`, `command`, `budget`, `history` and `token revoke` named both versions, in both directions. `init --resume` saw a live gateway of the other release.

These are still open:

- One new gateway among old ones shares their log. A change of the budget through it writes format 6, after which the old gateways and members stop taking commands, and say to upgrade. The old solver runs on, unsteered.
- A query through a gateway whose stations are all refused only times out. The status names the cause.
- `ready` passes while one of three gateways is old.
