# A resume beside a damaged last write

2027-01-08. Found by `test/promises/run unsealed-resume`.

**The problem.** A, B and C acknowledge an entry, and the power fails before C seals it. C's copy is then damaged, and A and B stay away. The cluster waits, and loses nothing. But if the operator
resumes with C, D and E, truly saying that no machine was restored, the entry is lost.

## No protocol avoids it while one write commits

Suppose that C acknowledges after one round of writes, however many blocks or devices that round touches.

1. C's round lands, C acknowledges, the client is answered, and the power fails. Damage then spoils some of the round's blocks.
2. The power fails during C's round, and leaves just those blocks torn. C never acknowledged, so the entry had two copies, and no client was answered.

Nothing orders the writes of one round, so a power cut can spoil any of them. C, D and E therefore have the same bytes in both histories, and the operator knows the same. In 2 every disk
is intact and the word is true, so `resume` must go on. It then does in 1 as well. Only a write that begins after the frame has landed, and lands before the acknowledgement, tells the two apart. That is a seal.

| option | verdict |
| --- | --- |
| Acknowledge only what is sealed | It closes the gap, and is what `strict_recovery = false` does. It [more than doubled](one-write-commits.md) the median at Harrowgate's load. |
| Commit on five written, or three sealed | It closes it too, and every append waits for the slowest of five disks. Not built. |
| `resume` refuses if a replica has cut a torn tail | It refuses history 2 too, which is the usual power cut under load. The operator cannot learn which it was, so a second flag would be given blindly. Not built. |
| **State the limit, and keep the bytes** | A holder that returns sets the entry aside, or stops if it knew of the commit. |

It takes a power cut, both other holders away, damage to the writes of the last 20 ms on the third, and the operator's command. So three of five disks are absent or bad.
