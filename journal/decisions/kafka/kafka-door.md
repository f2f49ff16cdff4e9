# The Kafka door

2027-01-04

## The problem

Kafka's clients act on error codes without asking: one makes a producer renumber a batch and send it again, and another
makes a consumer jump to the end. So the door can lose or repeat records while the log beneath it is faultless. Real
clients cannot run in the simulator, which made the question how much of the door can.

## What was chosen

**All of it but the sockets.** A `broker.Conversation` is a pure function from Kafka requests to native messages, and the
group coordinator is another. The host adds two goroutines and a lock for each connection. The simulator runs both with a
model of Java's client.

**A produce is an ordinary append.** A batch's header already has the producer's ID, epoch and sequence number, so the
state reads them from there and the log needs no new command. Producer IDs are issued client IDs. The rest of that
mechanism did not fit: Kafka counts records per partition, and its clients raise their own epoch and carry on, where an
expired client ID is refused for ever. Kafka accepts any number from a producer that it does not know, which lets a batch
overtake a refused one. Here a producer starts at 0, and the state keeps the highest ID that it has ever expired, to tell
"you skipped" from "I forgot". The cost is a row for each producer and partition, in memory and in every checkpoint.

**Deleting a topic moves its start.** The other options were a generation in the stream's name, which breaks "partition 0
is the stream of that name", and offsets that begin again, which gives an entry two offsets and lets a consumer with an old
position skip new records unless there are topic IDs. The same field serves DeleteRecords.

**Rosters are in the log.** Keeping them in memory is less code, but every election would then rebalance 3,000 groups,
and for a moment two members could own one partition. A roster is written once for each generation.

**A read outlives its fetch.** Opening one for each fetch would cost the replica's goroutine a seek and a cancel each
time, and lose the pause that batches deliveries.

**A replica that cannot answer hangs up.** Clients send metadata requests down whichever connection is open, so after an
error code they would ask the same cut-off replica again.

None of these alternatives was built or measured.

## What went wrong

- A fetch first waited up to a second longer than asked for a new read's first reply. In the simulator, clients with
  short timeouts then hung up, lost the read, and never saw the end of a slow one from the archive. It now waits 50 ms.
- A read kept the credit of the fetch that opened it, however small. And a large credit did the opposite harm: the
  reads that consumers had abandoned kept every job of the archive busy, and new ones timed out behind them. A read now
  starts with one batch and doubles.
- Credit was first shared out evenly among a fetch's partitions. A reader of 500 topics then got 16 KiB a fetch of the
  busiest, and at 30,000 entries a second its p99 was 18 s. Credit now goes to the partitions that have a backlog,
  and that reader keeps pace with the others.
- The check that clients are not left stuck was wrong four times. It gave them 60 s in all, which asserted a speed. And the
  model sent no heartbeats while it waited for a dead broker, so its members evicted each other for ever. And
  a member that had missed the answer to a join could carry on for ever without its new partitions. And it saw no
  progress in a new owner that was slowly reading again, and committing, what the last one had read.
- Java's admin client fails on a null list of settings in the answer to CreateTopics, though the schema allows one.
- kafkajs with a short `requestTimeout` never left a silent leader, because a timeout does not refresh its metadata.
  Ending the silent connection passed at first, and then hung in 2 runs of 6: it seems that when the silent leader is also
  the seed, kafkajs reconnects to it for ever. The example now shuns such a broker. About 3 of the next
  100 runs, on an overloaded machine, still missed the 5 s (two took 7 s and 14 s), and left no log.
- The likely cause was the shunning itself: a new leader that was slow for one second was then shunned for three. 133
  logged runs on a less busy machine all took under 1.5 s, and an election slowed to 3 s cost kafkajs only 0.25 s more
  than the Go client. But with one sync of 1.1 s just after the election, the Go client resumed within 2.6 s while kafkajs
  took 5.3-5.5 s in 9 runs of 12. With the shunning ended by the next metadata, it took 2.3-3.7 s in 12 of 12.

## How well the simulator sees it

`make mutants BUGS=kafka` plants mistakes in the door, and counts the seeds that it takes to catch each. All ten are
caught, within 61 seeds. A commit from an ended generation survived 150 at first, because a member that stalled was always
evicted, and so refused for another reason. The model's members now also miss the answer to a join.

## What other projects' tests showed

The door had passed franz-go's suite and six clients' trials. Four more suites still found these:

- kafka-go asks with a version of Fetch that allows a redirection, and then ignores it, so it was never served. The leader
  now redirects a connection at most once a second. Serving only the first fetch was not enough, since a test's helper
  used that one. A crowded leader still redirects at once: 3,000 readers served for a second set it back for many more.
- A new read's credit of one batch gave a tool that fetches once a single batch. It is now 16 KiB.
- A fetch with a produce behind it returned at once, and empty, while the entries were a few milliseconds away.
- Clients that are told the broker's version sent newer requests than were served, without asking first.
- Two consumers that start together, and are polled by one thread, hung: Kafka waits for the second, and we did not.
- A static member's restart caused a rebalance, and offsets could be committed for a topic that does not exist.

With 3,000 franz-go consumers, each in its own group, all had read and committed again 2.8 s after the leader was killed,
and none lost its partition. After the change above, kafkajs passed 175 more trials on a machine with a load average of 50
to 70, and its longest pause was 3.5 s. Four more were stopped by a limit of 25 s on the whole run, after all their pauses.
Nothing on our side can spare it the example's code, since a silent broker cannot tell it to leave.

## A producer that cannot reach the leader

An independent audit cut the leader off from the clients alone. The other doors went round it, and Kafka's producers saved
nothing for 11 s, since every replica went on naming that leader. A replica can name itself and pass batches on. The question
was when.

| option | why not |
| --- | --- |
| when a client keeps asking for metadata | A client in trouble asks about once a second, of any broker. So does a healthy librdkafka with the settings that we advise, and so does a tool that waits for a leader, which would be lied to. |
| when the leader's producers all fall silent, hand over | It misses a new producer and a partial cut, and cannot tell a cut from a client that has died. |
| always | Every producer would pay a hop, and no tool could find the leader. |

So at first the client had to ask, by an ID that ended in `.roaming`. [kafka-stand-in.md](kafka-stand-in.md) replaced that.
