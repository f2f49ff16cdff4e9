# A read by a rare prefix goes through its streams' indexes

2027-01-10.

**The problem.** A read by prefix went through the whole log and dropped what it did not want. An independent test got 25 entries of 1 GB in 0.9 s, where a named stream took 5 ms.
The least that it can cost is a listing, a walk down each stream's index and a seek for each batch.

| option | verdict |
| --- | --- |
| Turn it into a read of named streams | Not built. It must take in new streams, and the two kinds are told of removals differently. A named stream's trim is one range, which for a reader of a prefix would span other streams' live entries. |
| Let [the inquiry](an-inquiry-before-gone.md) leap to the next entry, and scan from there | Not built. It is sound in every part of the log, but costs a listing and a chunk for each entry. |
| An index by prefix | Not built. Every append would pay, and any prefix can be asked for. |
| **Stay a read of the whole log, and find its batches in the streams' trees** (`feed/narrowing.go`) | Built. |

The read notes where the log ends, and then lists its streams. Up to that index no other stream can matter. The pull takes their bare trees, with no starts and no bases, so it finds the batches that the frames
would have given, and the usual check at sending reports the trimmed ones. The read does not wait for the listing, and at any error it goes back to the whole log, which meets that error for itself.

It is used for up to 1,024 streams that have at most an eighth of the log's entries. In a collected part the whole log's directories name each batch's stream, so there the read now fetches only its own batches, but still all directories.

One replica, 1 GB on tmpfs, on a very busy 32-vCPU VM:

| | before | after |
| --- | --- | --- |
| 25 entries in three streams | 1,366 and 546 ms | 13 and 27 ms |
| one of those streams by name | 4 ms | 3 ms |
| a prefix with 1/68 of the log | 644 ms | 178 ms |
| one with 1/11, in 11 streams | 705 ms | 830 ms |

So an eighth is about where the two meet, and may be a little high. A read from the oldest still scans for one turn, to learn where it begins.

**Wrong guess.** With only the rule of an eighth, 40 seeds never narrowed, and I blamed the rule. Ordinary plans have no reader of a prefix. A prefix with no more entries than one turn takes now counts as rare anyway, which costs nothing.
