# H24: a full relay stayed full

**How it showed.** Its disk filled before it had copied the record of what is archived.

**Cause.** A relay without room leaves its source, so it never learned what it might drop.

**Fix.** After 20 s it reads that in a snapshot.

**Test.** `TestAFullRelayDropsWhatIsArchived` fails without it.

[H1](H1-full-disks.md#h24-a-full-relay) has the cost.

## On real file systems

It was later run on loop-mounted ext4 and XFS of 320 MB, which another file filled to the last block or nearly. The relay had `retain_mb = 16`, and one of the three replicas ran e42393b.
Each cure ended with a read of the whole log from the relay, which matched a replica's.

| what happened to the full relay | on both |
| --- | --- |
| It was paused for 50 MB, which its source's cache held, or for 100 MB, which it did not. | It caught up in 2 to 6 s. |
| The archive was down for 40 to 60 MB. The relay was killed and started while full, and the archive came back. | It stayed full meanwhile, and caught up 21 to 23 s later. |
| The replicas' segments were of 8 MB, and its own files for 2. | It could stay full for good, which was [H35](H35-a-relay-with-smaller-files.md). Now it catches up, also with segments of 64 MB. |
| Its directory was empty, on a volume without a free block. | It exits, and says that there is no space. With room it starts. |
| Its volume was smaller than `retain_mb` and the spare files. | It stays full, and says so. |
