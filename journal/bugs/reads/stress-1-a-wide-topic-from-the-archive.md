# stress-1: a wide topic can hardly be read from the archive

2027-01-09. **Open.** Found by an independent test of limits and overload, on real processes.

**How it showed.** Of 200,000 small entries whose segments had been dropped, `/v1/follow` gave 10,276 in 90 s with 512 partitions, and under 7,200 with 1,024. The replica read 27 to 42 GiB. With 128 partitions, or by a prefix, all came in 3 s.

**Cause,** from reading. After eight merges, feed/pull.go gives each remaining stream a share of less than one batch, so any pointer ends the turn. Such a turn is never `filled`, so the stride does not grow. Each turn fetches every partition's index blocks again, since the trail keeps 32.

**To try.** No fix has been built. Count a turn that was cut short as filled, and size the trail by the read's streams.

**Test.** `TestAWideTopicIsReadFromTheArchiveAboutAsCheaplyAsByItsPrefix`. It stops at 100 calls to the archive. Left to run, 6,000 entries took 3,220, against 3 by their prefix. A first try, which read 2,000 and wrote the partitions in turn, showed nothing.
