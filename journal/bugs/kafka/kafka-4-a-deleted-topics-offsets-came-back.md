# kafka-4: a deleted topic's offsets came back, and a reset Streams application wrote nothing

**How it showed.** In an independent test of the Kafka door, an application wrote 25 hourly totals. After Kafka's own reset tool it read all its input again, and wrote none, with no error.

**Cause.** A deletion only hid the topic's offsets while no topic had its name. The new repartition topic got the old one's, with the note in which Streams keeps its time.

**Fix.** One function, `endTopic`, visits every table that names a topic. It removes the offsets from each group in memory, and voids those in transactions.

- **The shelf.** Applying reads no disk, and to load every idle group first could overfill memory. So drops are counted. A topic's row has its latest, a group's row has the count when it was shelved,
  and a shelved offset that is older than its topic's drop is neither shown nor loaded. My first plan was to use positions in the log. But a replica that replays an old shelving would then record one,
  and a replica that starts from a later checkpoint would not. The count is 0 throughout an old log.
- **No group is shelved while a topic's change is planned,** since the command would carry offsets that are about to go.
- **A commit that races the deletion** has passed the door's check. The planner leaves its offset out.
- **Creating a topic again drops its offsets too.** That clears those which earlier releases hid. Their commands replay as they did, so the hiding at each read stays for them.

**Tests.** `TestATopicsOffsetsGoWithIt` and `TestATopicsOffsetsLeaveTheShelfToo` failed before.

**Cost.** A field in the rows of topics and of groups. The first version looked at every group and open transaction. Beside 10,000 groups and 1,000 transactions, to create and delete a topic then took 2.2 ms
(`BenchmarkATopicsDeletion`, one run), so one request for a thousand topics would have stalled every replica. Two indexes by topic, which are worked out from the rows, bring that to 8 µs.
They take 8 bytes for each group in each of its topics, and a second pass over the groups at a start.

**Why the simulator missed these.** No client deleted a group, an offset, or a topic that either used. Its `resetter` now does all three under two transactions, and compares every offset with a model.
It caught six planted bugs of this kind, after 5 to 91 seeds. Its topics never have an entry, and it does not go on through a restore.
