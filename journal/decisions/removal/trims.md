# Deleted records are gone through every protocol

2027-01-08

**Problem.** DeleteRecords and DeleteTopics moved only a start that Kafka's fetch looked at. An independent trial read the records back
through `tideline read`, HTTP and `_all`.

**Where the start lives.** In a table of its own. The stream's row is rewritten by every append and edited while encoded, so a field there would cost all streams.
The topic's row would exclude streams whose names Kafka does not allow. The old starts stay as they were, so an upgrade removes nothing.

**Where entries are withheld.** As each message is sent. The index alone cannot do it: the whole log's leads to frames, a convoy's has no true offsets,
and a job reads from a snapshot that a trim may overtake. The index only lets a read of named streams leap.
With no trim the check is one comparison for each message. Each delivery has one more byte.

**A batch that is cut in two** is sent whole, with a count to drop. To encode it again would mean expanding up to 10 MiB on the replica's thread, for each read that starts there.

**What a reader is told.**

| option | verdict |
| --- | --- |
| Always fail | After one deleted topic nobody could read the whole log. |
| Pass only what was removed before the read began | Beside any topic with retention, a long read from the start would always fail. |
| Always pass, and report | A consumer that resumes from its checkpoint, written before reports existed, would miss entries in silence. |
| **Fail, unless the read is from the oldest or asks to skip** | Chosen. The replica decides, so a client that knows nothing of removals is safe. |

A Go read of the whole log from the oldest, with no `OnRemoved`, is told nothing. To notice that it was overtaken it would need to remember every stream.

**`verify`.** The plan was to name the last removal that a replica had applied, and compare only replies that agree. With retention that changes every second,
whatever range is hashed. So a reply stands for the removed indexes in its own range.

**Found by reasoning, before any run.** A stripe that leapt over a removed batch at its end would leave the rest of that batch unreported, since the next stripe drops it. Stripes do not leap.

**Found by the simulator** (`--kafka` seed 38 at the time). A leap knows its first removed entry and the first kept one, and nothing between. A job that split its pull into several messages
reported the range's tail in the second, though no entry lay there. Such a pull now ends with the message that cuts the range.

**Found with kafkajs.** Where `_all` ends in a gap, a fetch gets an empty batch that spans it, which lets `kcat -e` finish. kafkajs ignores that batch. While it was sent at once,
kafkajs made 4,021 fetches in three seconds. It is now sent when the fetch's wait ends.

**For the step that frees bytes.** Telling whether a read at an index has missed anything reads the index block there, and a whole-log read reads the frames.
Once those can be freed, `Trim` needs the index of the last removed entry, and thinned segments their own ranges.

**Changed tests.** The test of deleting a topic required the old record to stay readable natively. The requirement is now the opposite.
Likewise the test of rights to topics: it now checks that the record is there after the refused deletion, and gone after the allowed one.
The simulator's check of a rescued log now allows a missing batch only if some frame trimmed it, and fails if one comes back that an owed frame had trimmed.
Its check of where a read from the oldest starts allows only committed removals before that. Its followers ask to skip. With no trims all three are as before.
