# The read path

2027-01-04

## The problem

A follower copied every delivery on the thread that also acknowledges appends, up to 4 MiB in one turn. At Harrowgate's
load the two readers of everything fell out of the cache, and were 4 s behind by the end of a 6 s run.

The machine was shared and its disk noisy, and most comparisons here are of single runs. Trust the profiles more than the waits.

## Lending

A message now holds pointers into the cached frames, and whoever writes the socket encodes from those. Frames are parsed
once for all readers of everything. One follower's CPU in 4 s, at 150,000 entries a second and 3,000 readers:

| | the feed, on the replica's thread | that whole thread | the pollers | delivery p99 of the readers of everything, less the appends' |
| --- | --- | --- | --- | --- |
| copying (before `5bcf833`) | 1.35 s | 2.28 s | 2.43 s | 2.4 s |
| lending | 0.54 s | 1.55 s | 2.83 s | 0.01 s |

Neither run kept up with its appends. At half that rate, one run of each showed no difference in the waits beyond the noise.
What is left is flat: half of the pollers' time is the kernel, and a fifth is cache misses in the one copy.

The price is that a few lent bytes keep a whole frame alive. So the hub copies what a socket has left waiting for 100 ms,
unless it is nearly all of its frames anyway.

**The rest between messages** was 20 ms for everyone. Reads now take turns, 2 ms apart for a few and 30 ms for 256 or more.
The cost is in messages, not bytes, so the wait is spent only where it saves something. With 3,000 readers, delivery's p99
is about 28 ms above the appends'. The longest rest has since been cut to 18 ms, for a target of 25 ms. In the simulated rack that took
Harrowgate's delivery p99 from 35 ms to 23 ms.

## Replay

A first job reads the index, and up to four more each fetch one message. All are within the read's credit, so nothing
waits in memory for a slow reader. I expected the disk's latency to be the limit, and reading ahead gained nothing at
first: 416,000 entries a second against 447,000. Three other things were found.

- One turn took all 4 MiB of credit, so the disk, the sender and the reader took turns. The window is now 8 MiB.
- A replay kept its poller for up to 50 ms, and with it a quarter of the replica's connections. Bulky replies now go from
  the connection's own goroutine.
- Each large write grew a small pooled buffer afresh, which was 40% of the sender's time.

It still gains little. A bare socket takes 540 to 630 MB/s, and the Go client, which copies each message for its user,
about 460,000 entries a second. One turn's reading does not overlap the next's, which is the next thing to try.

## Overloaded relays

The first run with 32 relays asked for 16 GB/s of machines that gave 12. Each reader's 8 MiB of credit was encoded at once,
or copied after waiting. Relays grew to 2 GB of fresh memory, which costs these VMs seconds. They stalled, their readers
hopped from one to the next, and hundreds ended on the followers and the leader.

- A socket now takes one large message at a time, and the rest stay lent. At 11 GB/s relays then stayed at the 730 MiB
  that `prewarm` holds. That setting came in the same run, so its share is not known.
- Chance gave relays from 43 to 84 of 2,000 readers. A relay now sends away those beyond its share. A reader whose `Pong`
  has waited 200 ms behind entries leaves one time in four. Of 3,000 readers, 31 relays then had 91 to 104 connections,
  and one that had lost half of its CPU to its host had 71.
- A reader gives the relays a second before it falls back on a replica.

Reno in place of the machines' BBR gave a delivery p99 of 31 ms against 44 ms in one run each with four relays, and no
help with 32. That was too little to set it in the program.

## Not done

Reads from the disk are not paced. A replay takes all that the device will give, and appends that share the device wait
([docs/performance.md](../../../docs/performance.md)). Filling has an allowance for just that reason, and the feed should share it.
