# b-final-2: after an abort, sarama is sent to a node that it cannot reach

2027-01-09. **Open.** Found by an independent test of [the steering after an abort](K10c-refusals-after-an-abort.md), on real processes. It came with that change.

**How it shows.** Of three replicas, the one after the leader refuses the client's connections. Each producer sends 200 records in each of four transactions, and aborts the second. The third fails with "connection refused".

| case | producers that failed | before the change |
| --- | --- | --- |
| default retries | 8 of 20 | 0 of 20 |
| a `Producer.Retry.Max` of 20 | 5 of 10 | 0 of 10 |
| no abort | 0 of 10 | |
| every node in reach | 0 of 10 | |

**Cause,** from reading. For 2 s every door names `commonNode`, whatever the client can reach. That is [H8](H8-sarama-sent-back.md) again.

**To try.** No fix has been built. To undo the steering cures this, but brings back the commoner K10c, which more retries avoid. Retries that last well over 2 s should avoid this one, which was not tried.

**What did not show it.** One record in each transaction: 0 of 10.

**Test.** None yet.
