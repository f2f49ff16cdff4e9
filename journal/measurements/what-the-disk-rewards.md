# What a shared disk rewards, and when the archive stops yielding

2027-01-08. [Later experiments](the-hosts-write-cache.md) bear out the cache, and correct two things here. The plain writer's mean rates hid its slow spells, so it did no better than we did. And our logs do not leave their used blocks until the disk has slowed.

**The problem.** With five replicas and the archive on one virtual disk, `harrowgate.toml` [collapsed](../decisions/storage/disk-scheduler.md#the-whole-minute) to 117,000 to 127,000 appends a second. The cause was a guess.
It **still collapses on the AMD EPYC VMs**, though later. On a Xeon VM it held in all three runs, which were of only 20 to 30 s, and two with less retention.

## The roofline

The job writes 1,090 MB/s: six copies of 182, of which 154 are entries. The rest is a batch header, a row, names and index for each entry, and about 3% of padding. It reads 410: the archive twice, and the scrub.
A C program made direct synced writes with five threads, and nothing else. These are MB/s in all, from single runs of 3 s on the Xeon.

| each write | small pages | huge pages |
| --- | --- | --- |
| 64 KiB | 1,020; 1,560 with no sync | |
| 256 KiB | 1,620; 1,800 with no sync; 1,570 from 15 threads | 1,990; 2,260 from 15 threads |
| the same, over blocks of zeros | 1,560 | |
| the same, over blocks that were only allocated | 1,000 | |
| 4 MiB | 1,480 | 2,270 |

So the device behaves as one server, with a cost for each request, each piece of memory and each fresh block. It has no FUA, and reads 2,900 MB/s. By those rates the job takes 75 to 90% of its time.
The program carried the logs and an archive there for 40 s, with a p99 of 3.3 to 5 ms a write after the first 2 s.

**The EPYC's disk takes about 460 MB/s, behind a cache of 9 to 15 GB.** Formatting alone fell from 2,000 MB/s to 460 after 9 GB. Under load the rate came back for spells of up to 15 s.
I infer a write-back cache in the host, where a block that is still dirty costs nothing to write again. It cannot be seen from inside, and its size differed from one VM to the next.
Five retentions of 2,000 MiB are 10.5 GB, which spare segments and waiting drops make 12.4. The archive adds a GB every 6 s. That accounts for both facts: the job just fits with the archive elsewhere, and not with it there.

| one run each | Tideline | a plain writer on the same VM, just afterwards |
| --- | --- | --- |
| a cache of about 9 GB, 28 s | 120,000 and 111,000 a second, with about 30 requests queued at the device throughout | fails too: 480 to 1,350 MB/s of log, and a mean of 760 where 875 are needed |
| a larger one, the whole minute, with 5 cores stolen and the third design below | about 100,000 | 740 to 920 MB/s for 20 s, where the bare entries need 922, and over 1,300 before and after |

So the first VM cannot carry the job. On the second the plain writer did better than we did, since it never leaves its used blocks.
`bench` now runs such a writer whenever its disk fell behind. Its probe of one second had put the first VM's ceiling at 956,000.

## The trap

Beside a backlog the archive had one step of 256 KiB in flight against the log's 16 MiB, and so a twentieth of the device. Nothing was dropped, and within a second all five logs wrote to fresh blocks, which I infer kept the device slow.
And once the read-backs were ten seconds behind, every replica gave up on the others and read everything itself, as a test showed.

| the archive | result |
| --- | --- |
| always yields | The first row above. |
| **is late once drops wait for it, or half of what is retained is not archived, and then has as many bytes in flight as the log** | 134,000 over 28 s, with a p99 of 7 s. It came out of one slow spell, and not out of the next, which began after about 22 s. That run was late at a quarter. |
| is late only after 25 s, or when room is short (2b617e89) | The second row above, on the same VM as the last. It was caught by the first slow spell, after about 15 s, and recovered for a while each time that it became late. |

The price is paid where fresh blocks are cheap. On the Xeon a flood with retention writes 1,800 MB/s while the archive yields, and 1,550 with the archive's share among them once it is late. So a long backlog drains a quarter more slowly.
That is why I built the third design, before I had seen the second on the EPYC. With a retention of hours they hardly differ. The lag of 25 s makes the archive late in both.

A replica now also waits for a reader for as long as that advances, and the leader takes no turn.

## The log write's tail

On the Xeon the whole job had an append p99 of 14.4 ms over 22 s, and its log writes 5.7, beside the plain writer's 4. In another run it was 7 to 9 ms until the first drop, and 10 to 15 after.
Then settings took turns every 500 ms within one run, with 520 MiB retained. The p99 is the median of those of each 100 ms. The EPYC had four fifths of the load, and a busy host.

| | p99 in ms: Xeon, EPYC | thousands of requests written a second | the replicas' cores |
| --- | --- | --- | --- |
| four flushes in flight, as it is | 13.5, 44 | 15.8, 8.9 | 9.1, 12.8 |
| two | 12.6, 34 | 14.5, 7.9 | 9.2, 12.9 |
| one | 12.1, 42 | 12.1, 7.1 | 9.0, 12.7 |
| 0.7 ms between flushes | 11.3, 36 | 14.7, 8.7 | 9.2, 13.0 |
| one step of other work, not three | 14.2 | 15.5 | 9.1 |
| a seal every 100 ms, not 20 | 13.2 | 13.0 | 8.9 |
| objects allocated first (EPYC only) | 32 | 9.1 | 13.0 |

I take all of that for noise, and changed none: flushes grow by themselves when the device is busy, and it is the bytes that fill it.
`TMPDIR=DIR go test ./internal/server/disk -run '^$' -bench SharedDevice -benchtime 9000x` makes the same traffic through the real scheduler. The third copy's median was 0.5 ms alone, 1.3 with the archive, and 5.9 with two replays too.

- **Buffers in huge pages** took that median from 3.1 to 1.7 ms, in one pair of runs with a narrower window. A replica's first GiB of heap had them already, so it gains only that they are kept, and the whole job showed nothing. The probe lacked them.
- **One read-back, not two,** would save a tenth of the device's time. I let an upload's own read count for the drop, within the 20 s for which any check is believed.
  `TestDamageInTheArchiveIsMendedBeforeTheReplicasDropTheirCopies` then lost segments, so that does weaken the rule. It was one line, and was not kept.
- **Uploads already come from memory.** Before the first drop the device reads only one read-back and the scrub.
- **Not built:** linking a replica's file into the archive. It saves a sixth of the writes, and serves only an archive that dies with the disk.

## Floods, replays and catching up

Single runs on 24 cores of the Xeon, with the archive on the same disk.

| | measured | target |
| --- | --- | --- |
| `flood.toml`, 5 s | 297,000 a second, or 83% of the ceiling. The device wrote 96% of the probe's rate. | 90%, where the framing allows 86 |
| `backfill.toml`, 20 s | Both replays came level in 13 s, gaining at 2.7 times the log's rate. The append p99 was 13.6 ms, and in the next run about 8 before they started. | twice, and 12 ms |
| that, with one step for replays and two flushes | Neither came level, and the p99 was 15.3. Not kept. | |
| `catchup.toml`, cut off for 10 s | It filled in 551 MiB within 2 s, and yet was level only after 10.6 s. It waited for peers to read back segments that they had long dropped. It no longer does: at two fifths of the rate, on four cores, 10.3 s became 0.9. | twice the rate |
| `harrowgate.toml` with 1,000 MiB retained, and a follower emptied | It voted and was whole after 4.2 s. Freeing its files stalled the shared device for 150 ms, and the p99 then stayed at 15 to 35 ms. | a minute |

The small writers of `neighbours.toml` had a p99 of 82 ms. That is not the flushes in flight: the window of large writes followed the time of a sync, which those writes had lengthened.
