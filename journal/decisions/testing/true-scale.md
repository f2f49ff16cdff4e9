# Ninety million entries in one simulator

2027-01-04

## The problem

`catchup` puts 92 GB on each of five disks. The simulator kept each disk as 4 KiB blocks and the ledger kept every entry,
so it would have needed about 600 GB. The budget was 16 GB and about eight minutes a seed. All times here are from a
32-core VM that others were loading heavily.

## Memory

- **Retention and an archive** would bound the disks, but the follower would then fill in only the last few gigabytes,
  and the archive would hold the rest anyway. Not tried.
- **Payloads derived on each read** need a disk that understands frames, and a disk that does cannot be trusted to
  return whatever it was given. Not tried.
- **Chosen: a disk that knows no format and loses nothing.** A file is a list of pieces of immutable blobs. A blob
  leaves out runs of zeros, and disks that are given the same bytes share one, after comparing them. An entry that is a
  stamp and then zeros takes about 34 bytes, once. The ledger holds the same blobs, so asking whether a disk has a frame
  is a comparison of pointers, and the audit unpacks one frame at a time. Thirty ordinary seeds gave the same trace hash
  before and after the change, torn writes and all.

## Time

Measured on the same plan with ten seconds in place of ten minutes, which is 2.6 million entries:

| | processor time | for each entry |
| --- | --- | --- |
| everything encoded, and the log read back from all five | 32 s | 12 µs |
| frames and entries sent by reference, and the log read back from the returned replica | 12 s | 4.5 µs |

A third of the first was checksums and a fifth was copying, all in production code that the other scenarios also run.
So `catchup` alone gives up those two things. Every disk is still compared with the ledger byte for byte.

## Wrong guesses

- That an offered rate is enough to pile up entries at a leader. Once the client had a window, 2,000 producers sent it
  only about 16,000, and 98 of 1,008 seeds of `handover` failed their own expectation. The plan now gives each producer
  a first flight of 64 KiB, and expects what it did before.
- That memory which grew by 150 MB a virtual second was the simulator's. The leader was sending its whole log to a
  follower that acknowledged nothing. No check looks at how much is sent, and a cut link had always hidden it by dropping
  the frames. A stalled one kept them.
- That a machine's bandwidth is one queue. Heartbeats then waited behind megabytes of frames, which a network card that
  serves connections in turn does not make them do. A lone packet now goes ahead.
- That duplicates could be added to a handover's lingering messages. The network sends a duplicate past stalls and past
  the limit on bandwidth, so acknowledgements leaked and only 10,000 entries piled up. The scenario's own expectation
  showed it.
- That one setting of the garbage collector suits all runs. At 800 percent a seed of `pipelining` took 7 GB, and spent
  48 of its 66 seconds in the kernel, on fresh pages.
