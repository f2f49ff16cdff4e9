# What a read or a query may cost

2027-01-04

## The problem

An independent review stopped a cluster in three ways that needed no right beyond reading, or none at all.

| attack, on three replicas of five | before (the review's runs, 3 cores) | after (one run, 4 cores) |
| --- | --- | --- |
| 3,000 listings of 16,384 topics, in one 66 KB write | appends stopped; killed at 2.5 GB | a bystander's longest pause 36 ms; 98 MB |
| 50 connections, each with 40 linearizable requests of 16,384 names | killed | 55 ms; 557 MB |
| 4,096 reads of 1,024 streams each, and then hanging up | 24 s; 300 MB | 26 ms; 61 MB |

The bystander appends every 20 ms, so about 23 ms is no pause at all. The cause is common: the feed did what a request asked
as soon as it came, however much that was. Reading the package for the same fault found more of it.

- Every commit walked all the reads of its streams, even those with no credit. Every pull looked up all of a read's streams.
- A pull collected a whole message's worth of pointers from *each* stream before it merged them.
- A read that had been to the disk kept up to 80 KB of index blocks, uncharged.
- The 65,536 places for linearizable requests were shared, so one connection could take them all.
- One request could name a topic of 1,024 partitions 16,384 times, or list every group with all of its offsets.

## What was chosen

**Memory is reserved first,** from the connection's allowance and the replica's, and the request is refused as busy if there
is none. One account covers reads, queries, barriers and index trails, and replaced the count of barriers.

**Work is counted, and each turn has a budget.** Queries wait on their connection, and connections take turns. A long reply is
built a topic at a time over many turns.

**A subscription is parked or active.** A commit touches only parked ones, and a pull only active ones, so each costs in
proportion to what it achieves. The waitlists are linked lists, which makes closing linear.

## Options not taken

None of these was built.

- *Answer whole, and charge afterwards from a token bucket.* It is far less code, but the largest honest request, 262,144
  partitions, would still hold the thread for tens of milliseconds.
- *Build replies in a job, from a frozen state.* Freezing makes the next change to each page copy it, so a reader could
  make every append dearer. The tables' name index is not frozen either.
- *Build all long replies at once, in turn.* A thousand connections would hold a thousand half-built replies. Building one at a
  time needs no account for them. Its price is that a long query waits for one of each other connection's, so short
  ones have their own queue.

A catalog is no longer from one instant. Each topic and each group is, which is all that Kafka's requests need. The coordinator
loads its groups in pages, and checks that all are from one term.

## Still open

The feed does not know users, so it is fair between connections. It takes the sessions' quotas to keep one user from the whole 128 MiB.
