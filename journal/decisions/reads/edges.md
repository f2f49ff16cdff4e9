# Edges: nodes that take only their readers' streams

2027-01-08

**The problem.** 100,000 of Harrowgate's consumers read 30 GB/s, which takes about 1,000 small machines. As relays they would take in 175 GB/s between them, and each would write the log to a disk.

These were compared by argument, and only the last was built.

| option | verdict |
| --- | --- |
| frames with the unwanted batches left out | The state, the index and the digests all rest on whole frames, and every edge would still apply every row. |
| a separate program on the Go client | It would need its own doors, logins and way to be found, and the simulator would not run it. |
| serve only the live tail, and send any other read away | Every client would need a second kind of failover, and each start, trim and refusal a second implementation. |
| **every read begins as a read of the source, and joins one shared read once it has caught up** | Chosen. The source's feed decides everything but who gets a live batch, and the usual fan-out stage does that. |

Envelopes may be lost, and reads assume a connection. Numbering the messages, and starting again at any gap, is all that it took, since a read can always be asked for again from its cursor.

**Readers must gather by stream.** A hundred readers drawn at random from 500 streams share almost nothing, and the relays would send all 30 GB/s. Hashing a stream over all edges needs the list of all. So a reader first finds a relay, and
hashes over that relay's edges, which it is told exactly. Each relay then sends its edges the log about once. The reader keeps its relay, and reads there whenever the edge is unfit.

Two things were not obvious:

- A read's cursor moves only with a message, so the reader of a quiet stream never seems to reach the shared read. The edge asks for it again with an end, which the source must report.
- What the edge already holds may have been trimmed before a new read began. So a read takes from there only entries that were not yet in the log then.

**Wrong guesses.** Readers preferred followers to one relay, as they do without edges, and eight edges took in four times the log. Edges now count toward sparing the followers, and they take it once.
A client also set its alarm only for a silent source, and not for a silent edge. When a tenth of 995 nodes were cut off, in the simulator, readers paused for 2.36 s, and then for 0.66.

## 1,000 nodes, simulated

Five voters, 60 relays and 935 edges in three zones ran `test/tree/crowd.toml`, cut to 5 s and 500 appends a second, with the fault at 2 s. That is a 300th of Harrowgate's rate, and took seven minutes of a core.

| consumers | delivery p99 before the fault | longest pause when a tenth are cut off |
| --- | --- | --- |
| 3,000 | 8.7 ms | 0.66 s |
| 100,000 | 8.8 ms | 1.42 s |

Both passed the audit. In the second, some appends also waited 0.3 s, probably those of writers whose relay was cut off.

## Late readers

**The problem.** On [separate machines](../../measurements/separate-machines.md) readers that fell behind at an edge stayed behind. `internal/sim/lockstep/late_readers_test.go` reproduces it: 24 readers of four streams, behind a capped link.
In the last three cases of the table below, the old code ended with every reader late, and readers that never stalled waited 5 to 6 s. There were three causes.

1. A read behind the shelf was a read of the source, so six readers of a stream cost six copies.
2. Those reads shared the tunnel with the shelf as equals, so the level readers soon became late too.
3. **Each change of the shelf's streams threw away all that was in flight.** Once the queue was longer than the 240 ms between changes, little of use arrived. I found this by reading, and did not measure it alone.

| option | verdict |
| --- | --- |
| a longer shelf, or one on the edge's disk | It only puts the collapse off, and does nothing for readers that come late from another edge. Not built. |
| share by stream, keeping what the foremost reader has fetched | A hundred streams still make a hundred sparse passes over the source's disk. Not built. |
| convoys: one read for the streams of late reads that are near each other. A read waits at most 2 s for one behind it | On a full link the waits ran out, and 60 readers scattered into dozens of convoys. Two convoys could also share the link for ever, each at just the log's pace. |
| a read waits for a convoy that is behind it by up to its own lateness, and then travels for as long as it waited | They merged, but a few members at a time, over ten seconds. |
| **the same, with a budget of 5 s of waiting** | Chosen. |

The source gives convoys a window that follows the link's delay (`write/flow`), and the shelf is outside it. Changes are eight round trips apart. A stream whose readers are all far behind leaves the shelf until one is near.
These parts were not measured apart. In that test a chunk takes 27 to 45 ms of the link, so its waits are mostly a few chunks.

| link, in times the log | | late at the end | a steady reader's longest wait | times that the log crossed |
| --- | --- | --- | --- | --- |
| 3 | 20 readers stall for 4 s | 0 | 0.22 s | 1.08 |
| 3 | for 14 s | 0 | 0.38 s | 1.75 |
| 1.8 | all stall for 8 s | 0 | | 1.48 |
| 3 | 60 more come, 5 to 8 s late | 0 | 0.39 s | 1.81 |

The third case passed only narrowly, and failed once the log's frames were timed differently. The shelf went on fetching for nobody for 4 s, until its next change was due. It now stops at once.

While a stream has both level and late readers it crosses twice, so the late ones need a link of more than twice their streams' rate.

## One edge for each stream

With six readers to a stream and three relays, each relay still sent its edges nearly the whole log, beside taking it in. In a cluster of up to 32 relays, gateways and edges, every edge visits the replicas. So the census now names them, and readers hash over all of their zone's.
On real machines a relay then sent 25 to 120 MB/s, stripes included, where a sound one had sent 200 to 480. An edge can also change its relay without moving a reader.
The price is that a busy stream rests on one edge, which sent 170 MB/s. So a reader now leaves an edge that is half a second later than its source.

A read that caught up at over 16 MB/s used to leave its edge and take stripes from the followers. It now does so only after 3 s at over 64 MB/s.

## Not done

- Reads of a whole topic, a prefix or the whole log are not shared, and Kafka's consumers use no edge.
- A stream that most readers follow rests on one edge of each relay, or in a small cluster on one or two of each zone.
- Reads from the archive, or past removed entries, leave their convoy and cost a copy each.
