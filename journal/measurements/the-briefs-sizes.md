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
| **A FUSE file system that stores only pieces of 64 bytes that are not zeros** | 2.4 MiB for each GiB of log, or under 5 GiB | Built, in 300 lines. The program is unchanged. |

**The values are 1 MiB, and are zeros but for 16 bytes.** The replicas send, check, hash, write and read every byte. The trial says nothing of a real device, and its log has only two million entries, which is why there is a second.

Loading costs about 13 core-seconds for each GiB, of which the file system and the writers take a third. Six writers on one client got 15 GiB a minute, and left a third of the cores idle. Ten with a client each got 19.
A first try at the lowest priority got under one core.
