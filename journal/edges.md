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

## Not done

- Reads of a whole topic, a prefix or the whole log are not shared, and Kafka's consumers use no edge.
- A reader does not compare edges by lag. It leaves one that is silent or has lost the leader, but not one that is only slow.
- A stream that most readers follow rests on one edge of each relay.
