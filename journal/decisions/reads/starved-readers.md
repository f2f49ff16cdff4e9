# Why a consumer got nothing for 34 s

2027-01-04

    go test ./internal/core/feed -run 'Crowd|LiveReaders' -v -shrink 1

## The problem

In two runs of failover.toml a consumer was given nothing for 17 s and for 34 s, while its replica answered every ping. Both
runs had a disk that had slowed down. A run of 26 s on a good disk did not repeat it, but a line of the feed's queues each
second showed two things. After each fault the queue of reads to be served held every reader of the replica, and the readers
had piled up unevenly: 1,455, 1,238, 307 and none.

So the diagnosis comes from a model, not from a recording of the bad runs. It is one real replica in virtual time, with
Harrowgate's log, 1,400 readers, and a disk that serves three steps at once (0.2 ms a seek, and 2.5 times the log's rate). There
were four causes.

1. **The feed's budget was for a turn, and a busy replica has few turns.** At a turn every 10 ms, 16 messages a turn serve
   1,400 readers in 0.9 s. The cache holds 0.4 s. They all fell out of it just when the disk was busiest.
2. **A reader of everything got 1 MiB each time round that same queue,** which is less than the log grows by.
3. **A turn at the disk was bounded in bytes.** For one stream among 500, a megabyte is a thousand seeks. With two jobs beside
   the convoy and hundreds of reads in the queue, the last waited for minutes.
4. **The convoy went where the crowd was thickest,** so it left those behind it to that queue. It also read a stretch, served
   it with a job and some index reads for each rider, and only then read again, so it hardly outran the log.

## What was changed

- A turn's budget grows with the time since the last, and live and backlogged reads have a queue and a budget each.
- A turn at the disk is bounded in batches, and shrinks as the queue grows.
- A stretch gets an index of its own, so riders are served from memory as if from the cache, while the next stretch is read.
- The convoy starts where it brings the most reads to the end for the distance. It forms only when its riders would cost the
  disk more alone, which each read's recent messages show. It may now read the archive.

| in the model, at full size | before | after |
| --- | --- | --- |
| a turn every 10 ms | 1.9 s behind after 2 s, and falling | never leave the cache |
| 1,400 readers, 0.5 to 2.5 s behind | 4.5 s behind 2 s later; some got nothing | level in 5.6 s; longest pause 0.8 s |
| 750 readers 1 s behind, beside 200 (before: 400) that are 5 s behind | both fell further behind; a pause of 3.9 s when it was stopped | level in 0.6 s and 3.3 s; longest pause 0.5 s |

## What failed on the way

- *Scoring a start by its riders' demand on the disk.* Demand is very uneven, so the scan often began just ahead of a few quiet
  readers, who were then left for a second scan. Counting readers is steadier. Demand now only decides whether to scan at all.
- *Learning demand only from messages.* A crowd that has just moved here has had none. A new read starts from its streams' share of the log.
- *Ending the convoy at the edge of the cache.* Half of the riders were out again before their turn came.
- *Letting riders take turns of their own between stretches.* One that was away on a long turn missed two stretches.
- *Reading ahead as fast as the disk allowed.* The reader of everything, which needs 16 messages a stretch, slowly dropped off the back.
- *Counting only the reads that were queued.* Four heavy readers, each always in a job of its own, were never seen to be a crowd, and
  between them wanted four times the log from the disk. Those in jobs now count, and one that would read the whole log anyway can lead a convoy.

The pause and the catching up compete. Reads that the convoy has yet to reach get a single batch when they have waited 0.7 s, and
that costs seeks. Doing it after 0.45 s, with more jobs, cut the longest pause from 1.6 s to 0.8 s, and took the time to come level
from 3.3 s to 5.3 s (both at half size). The setting lies between, with the target of 1.5 s in mind.

## The checks

The simulator now fails a run in which a healthy replica sends nothing for 1.5 s to a read that has credit and entries, or in
which a read that is never short of credit does not gain on the log in 3 s. The first version failed seed 4, where one turn
made about 150 requests to the archive, one after another. A turn there is bounded in batches and not in index blocks, so reads of what
only the archive has get an allowance of 300 round trips, in both checks. Seeds 554 and 884 did not gain because their windows held less than one turn, and their
jobs waited 80 ms for a thread, so gaining is asked only with four chunks of credit and no such waits. Random plans have too few readers for the causes above, which is why
the model is a test of its own.

"Always gains" holds for the crowd's worst lag. A read that is ahead of the convoy loses ground until the convoy reaches it.

## On a real machine

One run of failover.toml, with its faults 7 s apart and not 15, passed its audit. Consumers' longest pauses were 0.2, 0.3, 0.9, **2.4 and 5.8 s**
in the five faults, so the target of 1.5 s is missed there. The machine was overloaded: the append p99 was 1.65 s, and replicas were still filling when
the next fault came. The cause of the pauses was not traced. A guess is that readers just out of the cache have a replay's priority at the
disk, which is a sixth of the turnstile while a replica fills. The model above has no such competition.
