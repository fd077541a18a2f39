# Every HTTP command has a name

**The problem.** `curl --retry` sends a request again when its answer is lost, and one such `add 1` added 2 ([bug 110](bugs/bug-110-nameless-http-command-applies-twice.md),
[362](bugs/bug-362-equal-nameless-commands.md)). The gateway guessed which nameless requests were repeats, from a file on its disk for each one that it had not answered.
Three more bugs were in that guess (373, 381, 430). It could never be right, since a repeat and a second command can be the same bytes.

| Option | Result |
|---|---|
| Keep guessing | Wrong when a proxy loses the answer, when the first request still waits, and at another gateway |
| An optional `Idempotency-Key` | The plainest `curl` stays wrong |
| Only names that a gateway has issued | No name can recur. But it costs a round trip, refuses the UUIDs that HTTP libraries send, and breaks every correct user of `client` and `seq` |
| **Require a name, of the sender's choice** | Chosen. It deletes `front/repeats.py` (102 lines) and a file operation for each command |

A key is stored as a client that sends one command, so the log's rules for repeats and for reuse needed no change.

## Keys and the client table

My first guess was that this was all. But the log keeps 16,384 clients, and took no stranger who might be one that it had dropped, unless the stranger said when
it was `born`. A UUID doesn't say. So the 16,386th key of a run, and every later one, would have been refused: after 68 minutes at four commands a second.

| Option | Cost |
|---|---|
| Take every unknown key for a new one, as services whose keys expire do | A late repeat applies twice |
| Search the records | Reads the whole log for each new key |
| Keep every name | Unbounded memory |
| **A Bloom filter of the dropped names** | Chosen: 1 MiB in memory and in snapshots, from the first drop on. Its only mistake is to refuse a new name |

By the usual formula, with seven hashes it refuses 2 new names in 10^8 after 100,000 drops, and 1.9% after a million. A name with `born` is not affected.

## What no rule closes

An equal command under an old name is a repeat by definition. The manual's `client=script-$$` therefore dropped a command when a process id recurred.
The manual now makes names at random, and the answer to a known command has `Idempotent-Replayed: true`. A least length for names was weighed, and not built:
it would refuse short names that are used rightly, and pass long ones that recur.

**Tests.** `tests/front/test_names.py` has the cases of the five bugs, with keys.
