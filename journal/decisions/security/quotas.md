# Quotas on lasting state

2027-01-04

An independent review grew the state by 20 to 55 MB a second from one connection, as a user who could only read. At 394 MB
appends had not resumed 13 s after a fault, because a replica that is far behind must be sent all of it. The same review
made the leader seal a frame that no follower would take, and made each offset commit sort 200,000 offsets.

## What is counted

Counts alone do not bound the size: a million streams take 70 MB with short names and 300 MB with long ones. So each row is
also charged in bytes.

| option | why not |
| --- | --- |
| charge a row's present size | a stream or a client ID grows as it is used, so plain appends would be refused |
| **charge a fixed size and the name, once** | chosen. To use what exists is never refused |
| keep the quotas in the log | only the leader checks them, so replicas need not agree, and a file is easier to change |

The price is that the charge is not exact. After ten batches each, 500,000 streams took 73 bytes a row and were charged 61.
A row gains a root of about 20 bytes for every fourfold growth of its stream, and nothing refuses that.

## How users share the total

One user must be able to have a million streams and a million IDs, which is most of what promise 5 allows. So a quota for each
user cannot keep the sum small, and a plain total lets the first greedy user lock out the rest: a new Go client needs an ID.
Switches have this problem with their buffers, and we took their rule. A user may hold eight times what is still free. The
first greedy user gets 8/9, the second 8/9 of the rest, and the modest are the last to be refused. Many greedy users can
still use it all, each taking a ninth of what the one before did.

Rows that expire needed more. A flood of issued IDs used to push out other users' live ones. Now only a user with at least
the average number loses any. And a user who churns through IDs would reach its quota with dead ones, so when those take more
than the room that it has left, they expire after six idle minutes in place of a day.

## Measured

Five secured replicas on one machine that other work kept at a load of 70 on 32 cores; one run each. Two users make streams
until they are refused. Then two replicas are killed, and a third starts that has been dead all along.

| names | streams | snapshot | a bystander's longest pause while they filled it | and through the fault | largest replica |
| --- | --- | --- | --- | --- | --- |
| 250 bytes | 660,000 | 189 MB | 0.38 s | 1.3 s | 1,323 MB |
| 36 bytes | 2,340,000 | 169 MB | 0.16 s | 1.4 s | 1,239 MB |
| 6 bytes, 100,000 to an append | 3,500,000 | 150 MB | 0.70 s | 1.5 s | 1,317 MB |

The third run also cost an election, so an append now has at most 16,384 streams. **Not measured across a network.** At 250 MB/s
to send and as much to sync, 200 MB adds 1.6 s. The default of 192 MiB rests on that sum.

The review's other attacks: a consumer's offsets are refused at 32 MiB, and appends then resumed in 1.4 s. 3,000 commits to a
group of 30,000 offsets paused a bystander 45 ms. A group may no longer have 200,000, since it is listed in one step.

## Wrong guesses

- We first counted a refund only when it was applied, as the safe side. The simulator's check that nobody is refused below a
  quota failed in about one seed of a thousand: an ID expired and another was opened in the same round.
- Counting that refund early showed that a round can be applied before it is answered, and would then count twice. Our first fix
  settled rounds out of order when a retry made the state catch up, which leaked a reservation. Seed 181 found that.
- The frame that was too large came from a size estimate that was "never too low for the large kinds". A topic's command was
  estimated at 24 bytes and can take 10 KB. Every estimate is now an upper bound, and `SealFrame` asserts the limit.
