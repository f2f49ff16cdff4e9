# Checkpoints that write only what changed

2027-01-08

**The problem.** With many streams each replica wrote about 100 MB for every 384 MB of log, though most rows were as before. A quiet log with such a state wrote it all every two minutes.

Weighed on paper. Only the last was built.

| option | against |
| --- | --- |
| leave the older generation out, since a file has it | A start would have to read that file back, and a peer's snapshot would no longer be enough. It saves nothing in the young generation or the other tables |
| a chain of changed rows | Every table needs dirty marks and removals, and recovery and each rescue a second format |
| skip the blocks that the spare file has already | One row that grows shifts every later byte |
| **cut the encoded state where its content says, and append the pieces that the file lacks** | The state is still encoded and hashed whole. The two files can take twice the room |

The last knows nothing of tables, and `Checkpoint.Read` returns the same bytes as ever. Pieces have about 4 KiB, and are named by SHA-256: with a quicker hash, a user who made two collide would damage every replica's checkpoint at once.
The state is written whole at a start, when the file would be twice its size, on a short disk, for an erasure, and after thirty of a quiet log's pauses, which bounds how long damage can lie unseen.

It gains nothing when every piece has a changed row, as in `shipments.toml`, which is why [it was once turned down](many-streams.md#what-we-did-not-build).

## What it gains

Measured later, by logging each checkpoint of five replicas under load, on tmpfs, in one run each.

| load | checkpoints | states, MB | written, MB | cutting and hashing, ms | writing, ms |
| --- | --- | --- | --- | --- | --- |
| [the carrier](cold-rows.md#measured) at 6 million streams, while memory has an older generation | 6 | 522 | 244 | 774 | 193 |
| the same, once that has been dropped | 10 | 388 | 388 | 631 | 240 |
| `shipments.toml` | 14 | 588 | 588 | 1,292 | 599 |

So it saves the carrier three tenths of its checkpoints' bytes, which is 5 MB a second on each disk beside about 100 of log. That is less than I had expected, since nearly every piece of a small young generation has a changed row.
It costs 1.5 to 2.2 ms of a background thread for each MB of state, which on tmpfs is more than the writing that it spares. It stays for the quiet log and the slow disk. Neither was timed, nor was its effect on the p99.
