# stress-1: a wide topic can hardly be read from the archive

**Current.** Fixed: a turn in the archive takes at least two batches for each of its streams.

2027-01-09. Found by an independent test of limits and overload, on real processes.

**How it showed.** Of 200,000 small entries whose segments had been dropped, `/v1/follow` gave 10,276 in 90 s with 512 partitions, and under 7,200 with 1,024. The replica read 27 to 42 GiB. With 128 partitions, or by a prefix, all came in 3 s.

**Cause,** from reading. After eight merges, feed/pull.go gives each remaining stream a share of less than one batch, so any pointer ends the turn. Such a turn is never `filled`, so the stride does not grow. Each turn fetches every partition's index blocks again, since the trail keeps 32.

**Fix.** Each turn pays for every stream's index anyway, so its stride now begins at twice the number of streams, and not at 32. Each stream's share is then several batches. The trail is unchanged.
It became urgent once topics could outlive the archive, since a read by prefix does not give their old records.

**Test.** `TestAWideTopicIsReadFromTheArchiveAboutAsCheaplyAsByItsPrefix`. It stops at 100 calls to the archive. Left to run, 6,000 entries took 3,220, against 3 by their prefix. A first try, which read 2,000 and wrote the partitions in turn, showed nothing.
