# A second security review

An independent review, made without reading the earlier ones, of one rule: **one client cannot hurt the rest.** The attacker
is one user with append, read and group rights on its own names. It wins if a bystander who appends every 20 ms waits a
second, if there is an election or a crash, or if a node passes 1.5 GiB.

**The rule did not hold.** A first set of fixes left five weak spots, and [a second](#the-second-set-of-fixes) took up those.
See [what is left](#what-is-left).

## Method

Each weak spot was found by reading, and then tried on five secured replicas on loopback:

    go run ./test/attack -binary bin/tideline [-relays 2 -via-relay] [-read-back] NAME

Each run measures the bystander for 3 s without the attack, and then for about 8 s with it. The machine had 32 cores and a
load of 20 to 50 from other work. No control waited more than 59 ms or saw an election. But a busy attack suffers more from
such a machine than an idle control does, so trust the memory more than the waits. Most figures are from one run.

## What was fixed

| attack | the fault | before | after |
| --- | --- | --- | --- |
| `huge-blocks` | A read of one entry decoded an index block of 65,536 pointers on the replica's thread, and counted it as one of 128. | an append failed after 12 s | 34 ms |
| `tiny-batches` | A stream gets one index block for each round of commits, and an append can have two blocks' worth of batches. The rest stayed in every node's memory. | 3.0 s, an election, 2.5 GiB and growing | 0.4 s, 1.0 GiB (0.6 s and 1.2 GiB with relays) |
| `padding` | The session overwrites an append's owner, so 2 MB there were charged to nobody. The batches kept them in memory. | 3.4 GiB, when the run was stopped | 0.3 GiB |
| `kafka-padding` | A small batch kept its whole request in memory, after the large batch beside it had been refused. | 3.6 s, 1.9 GiB | 0.9 to 1.2 s, 1.1 GiB |
| `hit-and-run` | To hang up freed the charge for writes that were still in the inbox. | 1.4 s, an election, 2.8 GiB | 0.7 to 1.1 s, 0.8 GiB |
| `slow-gzip` | 7 MB of empty deflate blocks take over a second to expand. The leader checks a relay's appends again, in order, so the relay's other clients waited. | 1.2 s | 21 ms |
| `group-pages` | Eight groups of 4 MB shared a page of the table with small ones, so each change to those moved 30 MB. | 0.07 to 0.5 s | 0.2 s, with 2.5 times as many changes served |

The waits that remain for `kafka-padding` and `hit-and-run` are those of the wide appends that they use to build a backlog.

- **Work is counted by a block's size, and large blocks stay decoded.** Counting alone saved appends (172 ms), but a bystander's
  read still waited 3.4 s behind the attacker's. With the cache, an append and its read took 207 ms. Smaller blocks were
  rejected: a block points to the one before it by position, so there is one for each round trip, and that would cap a stream's rate.
- **The leader holds large writes while a stream has more loose pointers than a block takes.** A limit on an append's batches
  would have been simpler, but it would refuse appends that are valid today.
- **A relay decompresses an append that has over 1 MiB of compressed data.** The decoders do not show their blocks, so we cannot
  count those, and a ratio of input to output is easy to meet. Just under the limit (`slow-gzip-small`) the wait was 0.2 to 0.8 s.
- **Every batch after an append's first counted as 512 bytes** in the queue and the windows. This helps, but is not enough: see below.
- A refused append drops its buffer of up to 64 KiB, which was charged as 256 bytes. This was found by reading alone.

## What held

| attack | longest wait | peak |
| --- | --- | --- |
| `large`: 8 MiB appends at every node | 0.2 s; 0.6 s through relays | 1.2 GiB |
| `cold-conditions`, `cold-reads`: 1,024 uncached rows for each request | 0.2 s | 0.3 GiB |
| `many-lz4`: 80,000 compressed batches in an append, through relays | 0.4 s | 0.8 GiB |
| `fill-state`: new streams and IDs up to the quota, and beyond | 0.5 s | 0.8 GiB |
| `odd-reads`: stripes and reads with extreme bounds | 0.7 s, with the read | 0.2 GiB |
| `many-topics`: 16,000 new topics in each Kafka request | 0.2 s | 0.3 GiB |
| `kafka-churn`: 5,000 connections a second past the watchdog | 0.1 s | 0.1 GiB |
| `http-lines`: 100,000 entries in each body | 0.2 s | 1.0 GiB |

No attack crashed a node. Kafka's steering was read and not attacked: all that it keeps belongs to one connection.

## What the first fixes left

1. **Wide appends still cause waits of over a second, and elections** (`cold-streams`, `cold-at-leader`). An append to 16,000 streams
   is one step of about 45 ms on the leader, and each follower applies it in one step too. With the new weight the bystander's
   longest wait was 0.3 to 1.6 s, and one run in seven had two elections. Two things seem to be at work. The leader's health excuses
   load by bytes replicated, and these appends have few. And the window takes a lone huge flight's latency for a long path, and
   lets more in. We tried leaving such flights out of the baseline. The median wait fell from about 400 ms to between 30 and 350,
   but three runs in five had an election, so that was dropped. The likely cure is to apply a frame in slices, and to measure load in work.
2. **Connections take a node past 1.5 GiB** (`half-sent`). One that has sent most of a 64 KiB request holds about 145 KB: the read
   buffer, TLS's buffer, two stacks and the collector's slack. Only the quota of 12,000 at each door bounds that. 18,400 of them took
   2.6 GiB, though nobody waited. The test's limit on open files allowed no more. To charge the read buffer would remove only
   about half. The default quota has to fall, or be one for all doors.
3. **Kafka requests of 32,000 tiny batches** (`wide-produce`) took a node to between 1.3 and 2.0 GiB, and in three runs of four the
   bystander waited 1.0 to 1.9 s, once with an election (two of those runs had the dropped change to the window).
   Each batch is now charged for what the door keeps of it. Two runs since had waits of 0.2 and 0.3 s, and
   1.55 and 1.7 GiB. Each of a user's eight workers can still overshoot the limit by one such request.
4. **Reads take turns one by one, not by user.** So a user's 50,000 reads can delay another's, in memory and at the disk. And a user's
   reads and queries may be able to take all of the feed's 128 MiB, after which others get only 4 KiB a connection. This was not tried.
5. **All changes to groups share one line in the leader's queue,** so one user's commits can delay another's. This was not tried.


## The second set of fixes

The machine had a load of 40 to 80 on its 32 cores. Runs took 7 to 16 s. The attacks that used appends to 16,000 streams now use
the widest that are allowed, since the old ones are simply refused (`too-wide`: 96 ms, 0.3 GiB).

| attack | before | after |
| --- | --- | --- |
| `cold-streams`, `cold-at-leader` | 0.3 to 1.6 s, elections | 0.13 to 0.17 s, 0.8 GiB |
| `kafka-padding`, `hit-and-run` | 0.7 to 1.2 s | 0.09 to 0.2 s, 0.9 GiB |
| `wide-and-deep`: 1,024 streams and as many batches as fit | 0.9 and 2.5 s, with only the limit on streams | 0.26 s, 0.8 GiB, an election |
| `half-sent` | 2.5 GiB | 0.8 and 1.0 GiB |
| `wide-produce` | 0.7 s, two elections, 1.4 GiB (1.7 earlier) | 0.2 to 0.3 s, 0.9 to 1.3 GiB |
| `many-reads -backlog 400 -read-back -replay`: 49,000 replays at each node | 2.8 s for an append and a read; 0.3 s for an append alone | 0.8 s for both, 0.9 GiB |
| `many-commits -commit` | 0.3 s for an append and a commit | not changed |

- **An append has at most 1,024 streams and 16,384 batches.** To apply a frame in slices would refuse nothing, but an append is atomic,
  so readers would have to be kept from a half-applied one. The limit on streams was not enough: 102,400 batches over 1,024 streams
  gave 2.5 s. We then allowed any number of batches for up to 16 streams, and 112,000 gave 1.7 s and two elections. So the limit on
  batches, which the first fixes rejected, is plain. It refuses only appends of over 16,384 entries that are not sorted by stream.
- **A batch for another stream weighs 2 KiB, not 512 bytes.** With the limits alone the waits were under 0.45 s, but about one run in three
  had an election. We had blamed the excuse for load, which counts bytes. That was wrong: printing the followers' reasons showed that
  they found the leader *distant*. Its own thread answers pulses, and that thread's turns were long. With the new weight one wide
  append fills a window. The median wait fell from about 70 ms to 45, and one run in nine had an election. Those runs gave every batch that weight, which
  had a pipeline of appends to one stream refused as busy. So a batch for the same stream as the last keeps its 512 bytes.
- **A read buffer is charged to its user's allowance.** Buffers were 64% of the heap, and TLS's 25%. A buffer that only saves system
  calls is borrowed while the user has half of its allowance left. A poller reserves one that a message needs, and if it cannot, the
  connection's own goroutine waits. To hang up instead would punish honest clients on slow links. TLS's buffers cannot be charged, so a
  user also has 12,000 connections at all doors together. A lower quota at each door would have left less room for Harrowgate's 5,000.
- **A produce's batches are counted before it is decoded, and a worker reserves a request's cost.** Eight workers could each pass the
  check before any had been charged. A limit on batches was rejected, since a Kafka client would send the same request for ever.
- **Reads are queued in rounds, one for each user in a round.** The queues stay sorted slices, because the convoy looks through them. A queue for
  each user would have changed that code too. With one user the order is what it was.

## What is left

1. Floods of wide appends no longer set off elections, and the limits above are gone: see [wide-appends.md](../decisions/writes/wide-appends.md).
2. **All changes to groups share one line in the leader's queue.** The coordinator takes calls by turns and has at most 8 MiB in that line, which bounds the delay.
3. Connections that stop in mid-request could hold all of a user's allowance, and its other clients then waited up to 30 s. Once the allowance runs out, those
   that have been silent for 2 s are now closed. A slow link is not silent. A client that trickles on purpose can still do this to its own user, and without security that is everyone.
4. One user's reads and queries are bounded by its quotas to about 114 MiB of the feed's 128, so two users can take it all. This was not tried.
