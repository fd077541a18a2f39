# What sending costs an agent

## The problem

With four ranks a core the standard load added 7 to 10%, and the agent was the largest part: 6.6% of a core for about 28 MB/s. `perf` gave
30% of that to Python, 26% to the kernel, 24% to OpenSSL and 15% to copies.

## Encryption

CPU s/GB for cold memory, on a busy Zen 5 host (`experiments/links/ciphers.py`). A plain copy takes 0.05.

| Option | CPU s/GB | |
|---|---|---|
| Python's `ssl`, a record at a time, with the system's OpenSSL 3.0 | 0.55 | What there was |
| The same, 128 kB a call | 0.44 | |
| pyOpenSSL, which brings a newer OpenSSL | 0.31 to 0.33 | A second TLS library, for under half |
| The kernel's TLS | | This kernel lacks it, and it can't be counted on |
| **One call of AES-256-GCM from `cryptography`** | **0.11** | AES-128 gave 0.10 |

So TLS still proves who the two ends are, and carries two fresh keys. The tree's links then use records of up to 256 kB, numbered as TLS numbers its own.
That is a record layer of ours, which I would rather not own. It is about a hundred lines, is used only between a run's own roles, and
was read by a second model, which found one fault: a link under 3 Mbit/s looked silent while one record arrived.
In Apart, an agent's sending fell from 1,750 to about 1,200 µs a step. The rest is the kernel, which on one machine includes the receiver's work.

I first meant to mix raw ciphertext in between TLS records. A mark outside TLS can be forged or stripped, so that needs framing inside as well, and was no simpler.

## Other changes, each alone

Apart with the budget lifted, on a slower host whose speed drifted by a third. Two runs of 12 s each, so small gains are uncertain.

| Change | Agents' CPU µs a query | Sensor, % | Kept |
|---|---|---|---|
| None of these | 247, 212 | 9.4, 7.5 | |
| A station sends three gateways' batches together: two wakes a step for six | 200, 197 | 8.8, 6.9 | Yes |
| And the agent avoids the cores that have just answered most (`experiments/agent/fill_the_cores.patch`) | 188, 213 | 7.2, 7.3 | No: nothing that shows |
| And moves after 0.4 ms in place of 1 | 219, 199 | 7.9, 7.2 | No |

- Skipping the report at a boundary that left only answers is kept. In Apart most boundaries have other news, and I saw no gain there.
- Huge pages for the agent's heap (`MADV_COLLAPSE`) made its Python 9% quicker, beside the other node's agent in the same run. That is about 0.05 points, and was left out.
- Holding batches until 0.8 of a step, in place of 0.55, gave 6.1 ± 1.0% for 6.6 ± 0.6 in lockstep on Desk, and a p99 of 64 ms for 47.
- Sending a block of equal values as one would make the witness fields nearly free, and real water no cheaper. It would only have flattered the benchmark.

**Wrong guess:** that wakes were the cost. They are small and fall on different cores. Bytes are, and they can't be made much cheaper, so the next step was to [move them](sending-in-the-slack.md).
