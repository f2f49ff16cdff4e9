# An attempt to break transactions, the archive's changes and shedding

2027-01-08. An independent review wrote three rounds of the black-box check for code that had just landed. None found a loss or a wrong answer.
[docs/testing.md](../../docs/testing.md) has the last runs. These ran before it, with `--load 0.5` on four busy cores.

## `bank`

Six tellers move money between four partitions, and a group copies their records with its offsets in the transaction. Half of the lives use KIP-890 and half one epoch.
They abort, die with a commit on its way, outstay their timeouts and commit as zombies. Two transactions of 3 MB stay open through every fault, while each disk is emptied in turn.
Go, HTTP and Kafka readers, one of them `read_uncommitted`, must get a prefix of the final log, no record before its commit was asked for, and books that add up.

Seven seeds from 1201 to 1209 held, three of them with `--load 1`, and about 8,000 commits in all. The self-test rejects eight lies about such a record. Only franz-go was used, and no transaction came near 8 MiB.

## `uploads`

The archive is taken away, and comes back on a slow disk, so uploads overtake each other: one listing had 1, 3, 10 to 15, 18, 20 and on. Replicas are killed, paused and lose power then.
With `fill_mb_s = 1`, all five disks were emptied within three seconds, each as soon as the last one voted, and every entry was still read from each.
Then the archive gets a retention, and every disk is lost among uploads. The restore kept what was archived, and refused while one object was held back.
The archive is a directory here. Whether an upload has been overtaken at the last power cut is left to chance.

Two first runs failed by the round's own fault, before it was committed:

- No replica was admitted early while the archive lagged, since what is not archived must be filled first. The round now empties them again once it has caught up.
- It found 28 MiB of values under a limit of 40. But the limit counts frames, and most of those entries were small. It now weighs only a log of large entries, and asks for 38 MiB where it asked for 32.

## `overload`

**It does not reach the shedding.** One user's flood at every door is held back in the sessions before a queue has its 128 MiB: a build that logged each shed write logged none.
So the round shows refusals by timeouts, and readers that fall behind and catch up.

For the shedding, the review built the program with `QueueBytes` at 32 KiB in `replica.DefaultLimits`, and ran `TIDELINE=THAT test/promises/run overload pipelines bank twins cursors --seed 1205 --load 0.5`.
It shed 24,000 writes, and every promise held, as in `renumbering` and `gateways-default` with seed 1207. With 2 MiB, seed 1202 broke P7 beside another round on the same four cores: 41 calls outlasted their timeouts by up to a few seconds, while the recorder itself kept stalling. That was not traced.

## A file system that would not mount

In the run on 81072b89, `mix-default` (seed 935842) failed a replica's flushes, and ext4 logged that it could not write its superblock. The power cut that followed lost or tore six blocks,
and the kernel then refused the mount for that block's checksum. The round ended after 108 faults with the replica down, so its follower (P29) and `verify` (P32) failed. The history showed nothing else.
The check was not changed or run again. It should run `e2fsck` when a mount fails, as a boot does.

## A committed transaction was called fenced

Found by `--kafka` seed 760340. A producer asked to commit once. Its node's append timed out, and was saved. Another producer then took the ID and ended transactions of its own, so when the node asked again the log
had forgotten the outcome, and the node answered `PRODUCER_FENCED`. It now answers that the outcome is unknown, as it does for a batch whose earlier try is in doubt. A client that then retries knows that it has.
