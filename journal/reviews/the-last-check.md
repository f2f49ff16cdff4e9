# The last independent checks

2027-01-09. Neither ran after the last fix.

**At 8cebabb8.** Twelve runs, four of them upgrades from 59dc9c7f, had about 385 faults and 1.67 million confirmed records, at about 1,000 a second. Each used all three doors, five replicas, a relay, TLS, users and an archive.
All held, and the checker caught three errors that were planted in a record. Beside them it found that two fixes missed the release's data. The one for cursors is mended. An append can still bring back a topic that the release deleted.
It left out S3, changes of members, edges, `delete_old`, power cuts, restores, and Kafka clients other than franz-go.

**At 6bc9ff36,** on a machine with a load of over 100:

| check | held | showed a bug | could not be staged |
| --- | --- | --- | --- |
| the scripts of the ten tests of 59dc9c7f | 72 | stress-1 and cleaning-9, which are known, and [stress-2](../bugs/storage/stress-2-a-full-follower-stays-full.md) in one round of 17 | 4 |
| the scripts of earlier bugs | 66 | H3, twice | 13 |

Six of those held once their staging was mended. One upgrade under faults broke its check: a read by a cursor at 0 was told that entries were gone (t-last-1). That run staged no open transaction. Neither that nor stress-2 showed again in two or three tries of smaller scripts. The first was [traced later](../bugs/removal/t-last-1-a-trim-of-what-was-erased.md).
