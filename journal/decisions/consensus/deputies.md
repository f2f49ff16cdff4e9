# A crowded leader has clients write through followers

2027-01-04. Since replaced: see [ordering-by-reference.md](../writes/ordering-by-reference.md).

## The problem

At a third of Harrowgate's rate, five 8-core VMs had an append p99 of 500 ms, though the leader sent only 233 MB/s. Its
tunnel was full of packets, not bytes. Two thousand clients that each send one append at a time cost a packet each way
for every append. A plain echo server on the same VMs had a p99 of 3 ms at 50,000 requests a second, and 117 ms at 100,000.
No work on the leader's own code can pass that.

## Options

- *Let clients gather appends.* Most of them send one every 10 to 40 ms, so gathering two costs more than the target.
- *Always write through any replica.* A lone client would pay another round trip for nothing.
- *The leader says when.* Chosen. It counts bursts, which are runs of writes from one connection. Above 20,000 a second, and
  if they are short, its results advise clients to go round. Each then uses the first replica in its own random order as
  its *deputy*, and a deputy passes many clients' writes on in each packet. Writes that came that way count too, so taking
  the advice does not change it. Near the threshold and early in a term there is no advice, and clients stay where they are.

Single runs, with followers passing frames on in both columns. Each cell is the append p50 and p99 in ms.

| appends a second | all to the leader | through deputies |
| --- | --- | --- |
| 30,000, with the consumers | 9.6; 39 | 9.8; 17 |
| 50,000, with the consumers | 13.5; 29 | 13.9; 26 |
| 75,000, producers alone | 23; 117 | 17; 30 |
| 150,000, producers alone | beyond the echo server's limit | 35; 96 |

Where packets are cheap the extra hops only cost time, which is why `spare_leader` is off on loopback.

## What a deputy must not cost

The way round a leader that is out of reach already existed, but three things about it were wrong for this.

- A follower holds unanswered forwards against the leader. Under overload that would set off elections, so writes that are
  forwarded by choice do not count.
- A forwarded write is lost without a word when the leader dies, and the client waited 500 ms for it. A deputy now tells its
  clients of each new leader, and they send again at once, on the same connection.
- A deputy may be one of the two replicas that promise 5 lets do anything. After a second without progress the client goes
  back to looking for the leader, and takes another deputy only when a saved write advises it again. That second passes
  while the cluster itself recovers. `deputies-that-fail.plan` is the story.

At first the leader kept no clients. The followers' links were then the busier ones, so it keeps a fifth.
