# Removal under an independent test

**Current.** No record that should live was lost, and no erased or trimmed one came back, in 26 runs on real processes. Three faults of progress were found and fixed. Two small ones are open, and two sightings are not explained.

2027-01-10. The subject is [carrying a topic](../decisions/removal/carrying-a-topic.md), the cleaner's pipeline, and erasures beside retention: at 7042baf2, at two steps of gathering, at 5099f0e1 and at 6bf341d2.
Only six runs had one of the last two. The driver is [a patch](removal-under-test.patch) that adds `test/outliving`.

## Method

Three voters, often with a relay and an edge, had segments of 1 MiB, disks of 8 and an archive of 10. That was a directory, or a mock of S3 from 10 to 250 ms away, and turned over about twice a minute.
The runs overlapped, and came to 154 minutes in 28. Each topic had one writer, which recorded every answer and judged every read by that: order, bytes, indexes, what must be there, what must not, and whether each gap was reported.
After each erasure that ended, every file of the disks and the archive was searched for its records. Later runs also searched for all that the partition had lost before.

| what | count |
| --- | --- |
| appends by Go; produces by Kafka; transactions among those, open for up to 70 s | 29,502; 2,818; 731 |
| changes among six kinds of settings; growths; trims; deletions with a new topic of the name | 1,041; 179; 598; 107 |
| erasures, and those that had ended when their runs were stopped | 131, 115 |
| reads by Go (from the oldest, an index, an offset or a time); by HTTP; by Kafka | 14,960; 2,862; 2,440, with 10 million records |
| reads of a topic of 40 or 60 partitions, whole or from an index | 447, with 21 million records |
| plain streams that were promised more time near the rule's edge, and those that it had partly taken | 614, 240 |
| kills of any voter, of the leader, of all nodes, of the relay; wiped voters; pauses | 64, 47, 16, 15; 25; 17 |
| outages of the archive, and times that it was full | 9, 5 |
| restores, of which straight after it was full or refused uploads; forced restarts | 11, 8; 4 |
| upgrades from 122d1224 with five topics that pinned the archive, finalized only halfway | 2 |

Single runs also found these right. A carried topic's `retention.ms`, `retention.bytes`, lag and tombstones acted at their own limits. Cursors, jobs, groups and Kafka's searches by time worked on an idle one for eight turnovers or so.
Followers that stalled for a minute missed nothing. A transaction of 24 MB stayed whole. The bytes left every file once a topic was unset, shortened, trimmed or deleted.

## Finds

| find | now |
| --- | --- |
| A carried topic of 1,000 partitions could not be read by its name from an archive 20 ms away: no record in 40 s, by Go or HTTP. A read by prefix leaves carried records out. | Fixed. It takes under 0.2 s. |
| Partitions were carried at five a second. With 2,000 of one record each, the rule was 132 MiB behind after 330 s. | Fixed. It was 5 MiB behind at most in the last five samples. |
| No erasure ended while more kept coming and one replica was a collection behind. All three had wiped 133, and none had ended. 122d1224 has the same line. | Fixed in 6bf341d2. The same run had ended 149 after 200 s. |
| The age of the oldest erasure starts again with each leader, so `status` said 12 s of one that was about 100 s old. | Open |
| A carried pack that is given up is carried for ever as a gap. Reads from the oldest then time out, even those that skip removals, until the topic is trimmed past it. The rule does go on. | Open |

**Not explained.**

- One read of a compacted topic showed a record, and not a later tombstone of its key. The judge did not look for a still later value, which a compaction during that read would explain.
  It then got a fold of each key, and a run with only compacted topics checked 188,040 keys with no such sight.
- Beside those 2,000 partitions the archive had 53 to 84 MiB, and the rule, though level, left up to 38 MB of other entries under a limit of 10. Copies seem to count for more than they take. Four minutes cannot show that this levels off.

With a kill or a pause every 8 to 12 s and a store 250 ms away, nine erasures took over 150 s. That was before 6bf341d2, and was not repeated.

**Wrong guesses.** The judge made 23 reports of reads from a time. It had expected a time to find a record, and it finds an append. None came once that was mended.
An archive that grows after a rescue is the documented week of grace. A table with a dirty ratio of 0.01 did not swell the archive.

## The changed checks

None is weaker than the feature requires. K47's test and that of tiny packs became plain tests with their triggers. Kafka's test of retention, and the judge of reads that end as gone, are stricter. Three blind spots remain:

- A read of a partition that was ever trimmed may still end as gone for any reason, once the rule has acted.
- The ledger takes `CleanOffset` from the pack, so a cleaner that understates it may keep superseded records.
- Every copy is added to the limit that the ledger expects, so it cannot fault a cleaner that copies too much.

## Not tried

`archive_retain_hours`, whose least value is an hour. Security and quotas, full disks, five voters, changes of members, power cuts, a bucket with versioning, streams whose rows had left memory, and any high rate.
Kills were not aimed at the cleaning follower, and no run showed that the rule, and not a collection, had ended an erasure.
