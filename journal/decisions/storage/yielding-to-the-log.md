# Readers and laggards that yield to the log

2027-01-04

    go test ./test -run '^$' -bench BesideLiveTraffic -benchtime 3x

One replay had raised the append p99 from 4.6 to 83 ms, and readers that left the cache could stay behind for good.
All figures are from one 32-core VM whose five replicas share a noisy disk. Each is one turn of 1.2 s, not audited, with
the readers in the producers' process. With nothing else running the p99 was 6 to 16 ms at 150,000 a second, and worse in three
turns that followed a faster prefill. So trust the large differences only.

## It is the queue, not the rate

Five writers that sync, beside direct reads of another file:

| reads | MB/s | the writers' p99 |
| --- | --- | --- |
| none | | 1.1 ms |
| 256 KiB, one at a time | 949 | 1.4 ms |
| 256 KiB, four | 1,830 | 6.3 ms |
| 256 KiB, four, paced | 450 | 6.8 ms |
| 1 MiB, four | 932 | 68 ms |

I had meant to pace reads in bytes a second, and this ruled it out. It also showed a fault in what we had: a step grew when
the device was busy, so many readers made every step larger. Now reads and fills pass a *turnstile*, 256 KiB at a time.
Uploads and checkpoints do not, since they must keep pace with the log. At 150,000 appends a second, as MB/s and p99 in ms:

| places in the turnstile | one replay from the disk | one from the archive | twenty |
| --- | --- | --- | --- |
| no turnstile | 387, 35; 564, 13; 528, 133; 529, 22 | 649, 16; 721, 15; 507, 141; 496, 42 | 1,138, 50; 1,154, 44; 756, 92; 755, 88 |
| two (`190edbf`) | 410, 14; 625, 8; 249, 100; 370, 15; 404, 11 | 543, 10; 566, 12; 241, 15; 396, 19; 383, 10 | 464, 24; 621, 17; 347, 20; 457, 22; 543, 19 |
| three, which is kept | 552, 17; 632, 13; 458, 11 | 614, 10; 607, 11; 458, 12 | 550, 18; 669, 19; 474, 16 |

One place gave 290 to 420 MB/s at a third of the load, short of the aim of three times Harrowgate's rate. The price is that
many replays together get about half of what they did. On a device with long round trips it will be less: that was not measured.

## A crowd that is behind

500 readers of one stream each start 150,000 entries back on one follower. Each picks its own entries off the disk, so
together they need a small read for every entry that is appended, which no disk gives. Options:

1. **A larger cache** only moves the cliff, and a replica is already near its 1 GiB. Not built.
2. **Serve the nearest reader first.** The rest fall further behind meanwhile, each more than the last. Not built.
3. **A convoy.** Read 16 MiB of the log whole, where the crowd is thickest, and serve from it all who stand there. Kept. (Since reworked: [starved-readers.md](../reads/starved-readers.md).)

| readers that came level | no turnstile | turnstile | and convoys |
| --- | --- | --- | --- |
| 50,000 a second, within 4.8 s | 365 | 104 | 500, within 1.2 s |
| 150,000, within 4.8 s | 165 | 32 | 488; 500, within 1.2 s |
| 150,000, within 3.6 s, when the disk was slower | 51; 80 | | 137; 439; 261; 18 |

The last row is a miss. A convoy's readers arrive together or not at all, and there it barely outran the log. It reads,
serves and only then reads again, so reading the next stretch ahead is the thing to try. The twelve left over in one run
were too few to form a convoy, so one now goes on with a quarter of the number that starts it. Reads of the archive form none.

## Many replays on one slow connection

Each read has 8 MiB of credit, and a session that held 64 MiB was ended. Sharing out the credit fails, because a reader
at the tail keeps its share unused. So the session tells the replica when it holds 16 MiB, and its reads wait. The simulator's
connections never clog, so only `TestManyReplaysShareASlowConnection` covers this. It failed at first, now and
then: the news went in the clients' queue, and the replica lent 48 MiB more in the 250 µs before it looked there.

## A rebuild

At 100,000 appends a second, which is 107 MB/s, while the p99 was otherwise 4 to 11 ms:

| | MB/s | append p50 | append p99 |
| --- | --- | --- | --- |
| no turnstile | 340; 299; 313; 285 | 4.9; 4.7; 5.7; 7.3 | 13; 14; 17; 18 |
| two places | 341; 252; 271; 239; 237 | 4.7; 5.3; 4.5; 4.1; 3.4 | 11; 12; 20; 12; 13 |
| three places | 307 | 4.7 | 14 |
| three places, and six fillers instead of three | 414; 458 | 6.4; 5.5 | 23; 19 |

So **three times the live rate with at most twice the p99 is still missed at 100,000 a second:** either can be had, and
not both. At 50,000 with two places it was 404 and 311 MB/s, six to seven times, with a p99 of 9 and 15 ms against 4 to 12.
Between machines the link is the limit ([scale.md](../../measurements/scale.md)), and nothing here changes that.
