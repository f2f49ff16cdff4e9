# The brief's sizes, on real processes

2027-01-10. `test/large` has the three trials. They ran on five cores of a very busy 32-vCPU VM, with other work on the same cores, so trust what held more than the times.

## How to hold 10 TiB in a few GiB

An independent test had put 2 TiB on one voter, with values of a million zeros and holes punched in the sealed files. That kept 16.5 GiB. Five voters had to fit in 35 GB.

| option | what five voters keep | verdict |
| --- | --- | --- |
| Holes, with one value in each append | 83 GiB | Too much. |
| Holes, with larger values | | An entry had at most 1 MiB. |
| Holes, with eight values in each append | 45 GiB, and never under 40 | Each entry's header keeps a page. |
| Hard links between the voters' sealed segments | 9 GiB | They would not be five disks, and a dropped segment's file is written again. |
| **A FUSE file system that stores only pieces of 64 bytes that are not zeros** | 1 MiB for each GiB of log, or about 2 GiB | Built, in 300 lines. The program is unchanged. |

**The values are 1 MiB, and are zeros but for 16 bytes.** The replicas send, check, hash, write and read every byte. The trial says nothing of a real device, and its log has only two million entries, which is why there is a second.

Loading costs about 13 core-seconds for each GiB, of which the file system and the writers take a third. Six writers on one client got 15 GiB a minute, and left a third of the cores idle. Ten with a client each got 19.
A first try at the lowest priority got under one core.

## Two terabytes

The program was 0.2.0's. `fill_mb_s` is 4,000, since one replica would need three hours at the default. A small append is made each second throughout. The run was stopped once, at 60 GiB, and went on from there.

| GiB on each voter | a follower, and the leader, proven after a kill, ms | the most memory, MiB | samples right on each voter | stored in all, MiB |
| --- | --- | --- | --- | --- |
| 8 | 210, 187 | 824 | 48 | 19 |
| 256 | 211, 170 | 860 | 80 | 270 |
| 1,024 | 232, 266 | 860 | 80 | 1,050 |

It was stopped at about 1,090 GiB, after 90 minutes on five shared cores, so **2 TiB was not reached.** Its later steps, which empty a disk, replace a machine and begin retention, had passed only at 4 GiB.

## 2^32 entries

One stream took 4,344,967,296 entries of 8 bytes in 76 minutes, under `delete_old` with 512 MiB, and a reader checked each. Just past 2^31, just past 2^32 and at the end, the leader was killed and a follower emptied.
Then each voter gave right samples of the last ten million, by offset and by index. The oldest entries were reported as gone. It found nothing.

## Ninety million behind

| | level after | whole after | the longest append |
| --- | --- | --- | --- |
| five busy cores | 142 ms | 7.0 s | 341 ms |
| 32 cores, with the closing check cut short by a time limit | 28 ms | 2.6 s | 56 ms |
