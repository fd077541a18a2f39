# Only the run's current log acks

## The problem

A gateway that was cut off during a move came back, and [acked commands that never applied](bugs/bug-780-old-gateway-acks-after-a-move.md). It needs only its own disk and a client to do so.

## Options

| Option | Verdict |
|---|---|
| Refuse every move while an old gateway is silent | Not alone. A requeued Slurm job has nobody to ask, and idle nodes are often switched off |
| A lease from the folder, without which nothing is acked | No. A hung folder would stop a replicated log, and a copied folder always grants it |
| Ack only with a station's consent | No. A dead run takes commands, and the station may be cut off with the gateway |
| Take the log from it, by the `-owner` file | Chosen where the log is in the folder. Every write already checks that file, so it costs nothing |
| Look at cluster.json after writing the mark | Chosen too. `init` does the two in the other order, so a command is either refused or named |
| The operator's word, `--gone` | Chosen for the rest |

The rest can't be fenced. A gateway that reaches only its own disk and a client sees the same whether the run has moved or not, and must ack if it hasn't.

If that word was wrong, the gateway ends when it learns better: from the folder, a shared etcd, a station, or its successors, which keep calling it with the old secret. It can ack until then.
A layout's id begins with a number that each move raises, so both ends know which is the older. That needed no new field in the log.

## Cost

The look takes 3.0 to 3.4 µs on a local disk. Median acks of 1,500 commands, on a busy machine, were 1.20, 1.05 and 1.46 ms without it, and 1.48, 1.11 and 1.39 with it. NFS and Lustre were not tried.

## Left

A restore into a new folder can't tell the old gateways anything, and knows of them only if they ran during the backup.
