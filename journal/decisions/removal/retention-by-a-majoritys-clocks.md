# Retention goes by a majority's clocks

2027-01-08

**Problem.** `retention.ms` deletes acknowledged entries by the clock, and one wrong clock must delete nothing. That concerns two times: the present, and when an entry was saved.

| an entry's age from | why not |
| --- | --- |
| its own date, as in Kafka | One producer's clock deletes it early. The index keeps a running maximum, so one date in the future pins the stream for ever. |
| the whole log's index, as first planned | It too holds producers' dates, capped by the leader's clock. In a quiet log a leader that is behind dates entries in the past, and one that is ahead pins all streams. |
| the log's age | It gains at most 100 ms a frame, so a quiet log would expire nothing. |
| **milestones** | Chosen. |

The leader notes how many entries are committed, and then asks the voters for their clocks. With a majority of m, the m-th earliest reading dates those entries, and the
m-th latest is the present. No minority can move either the unsafe way. With all five heard both are the median. A later milestone with an earlier time replaces those before it,
so even a majority that ran ahead pins nothing. The state thins them to a 32nd of their age: `TestMilestonesAreFewAndNeverMakeAnEntryOlder` bounds 100,000 to 450.

That coarseness also saves reads. A week's retention moves its cut about every three to five hours, and only then is the index searched, perhaps in the archive.

**Bytes.** A count in the stream's row would be work for every append, and would need a first count anyway. So the leader counts from the index in a job, and each trim carries the tally,
from which the next leader goes on. A partition that has never reached its limit is counted again after each election.

**Limits.** A sole voter has one clock. Records that are copied in with old dates stay longer than in Kafka. If an index block that a search needs is lost, that stream stops expiring, and the leader warns.

**The judge.** Half of the `--kafka` seeds have a user who trims, deletes and reconfigures a topic, and one replica whose date is up to 10,000 hours off. The ledger goes by the true time, and reads no milestone or tally.
