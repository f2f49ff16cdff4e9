# Go, HTTP and the command line address a topic

2027-01-08.

**The problem.** Partition 0 of `orders` is the stream `orders`. In an independent review, a read of a topic of 12 partitions by its name gave 7 of 120 records and no error. The key `HF-17` went to partition 0 by HTTP, and to 11 by Kafka.

## How a name says what it means

| option | verdict |
| --- | --- |
| The bare name means the topic | Offsets and conditions would change their meaning on the day that somebody adds a partition. |
| Special names, such as `orders#*` and `orders#0` | Any name can be a stream's already, so stored entries could become unreachable. |
| **An `Addressing` beside each name** | Chosen. Rights are by prefix, so the checks on the name cover all of a topic's partitions unchanged. |

A bare name is refused once its topic has several partitions, for a read or a keyed append. An append without a key is right in any partition, so it is left alone.

## Who chooses the partition

| option | verdict |
| --- | --- |
| The client or the door, from a catalog | Its count may be stale. A retry after growth would have other streams, so another digest, and be refused though it is saved. |
| The leader splits batches by key | It would encode records in its one turn, and frames could no longer refer to the copies that proxies send. |
| **The sender starts a batch for each key, the door hashes it, and the leader takes the remainder** | Chosen. The batch's bytes never change. The digest is of the topic's name, and a retry is recognised before any routing. |

Only the last was built. It costs a batch's 61 bytes of header at each change of key. For each batch the leader spends 8 ns without a key, 67 ns with a key to a stream, and 110 ns to a topic, in
one run of `go test ./internal/core/state -run '^$' -bench Route` on a busy machine. So the guard does add a look-up to keyed appends.

**A wrong guess:** that the hash could stay out of the message, since the leader checks each append. It trusts a replica's check and skips its own. The planted bug `key-hash-not-forwarded` is that mistake.

## Reading

The feed could look at every read whenever any topic changes, but that grows with the readers. Instead a change to a topic counts as growth of its partition 0, which wakes only that topic's reads.
Each looks for new partitions before its next pull, in the state that it will be served from, so it cannot pass over an entry. That costs a look-up for each active name in each pull, which was not measured.

## Limits

- A repeat's receipt does not name the partition, since the log remembers only the index and the offset.
- One read has at most 1,024 streams and partitions.
- `/v1/end`, `End` and conditions speak of streams, so there the bare name is partition 0.

## Tests

The door's tests compare the partitions with those of franz-go's Java-compatible partitioner. Half of the `--kafka` seeds append by key to a growing topic and follow it. They caught `key-hash-not-forwarded` in 2 seeds, and
`new-partition-unnoticed` in 4. Written plans keep their workloads.

Two tests used partition 0 of a larger topic by its bare name, and now name the partition: the lost answers of `test/kafka`, and the reads and the last append of `test/promises`. They check what they did.
