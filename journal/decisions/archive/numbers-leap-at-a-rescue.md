# Indexes and offsets leap at a rescue

**Current.** A rescued cluster adds a multiple of 10^12 to its next index, and to each stream's offsets at its next append, so no lost number is used again.

**The problem.** An independent review read five entries, lost the last two in a restore, appended four, and went on from 5. It got two of the four and no error, by Kafka's protocol and by HTTP.
[The cluster's ID and leader epochs](../../bugs/archive/K17-consumers-after-a-restore.md) protect only a client that sends them. A bare number cannot be told from a new one, unless it is never given out again.

## The options

Only the last was built. The others fell on paper, while I listed the code that subtracts two offsets.

| option | verdict |
| --- | --- |
| Refuse reads without an identity after a rescue | kafkajs and sarama have none to send. |
| Leap each stream that has a row | A stream that was born in the lost part has none, and there can be 100 million rows on disk. |
| Report every stream's end as the new floor | Kafka Streams and Connect read until they reach the end, and no record lies there. A condition of 0 would no longer mean a new stream. |
| Begin every stream's next batch at one floor | My first design. But then nothing says where a stream ended before. A rebuilt index could not tell the leap from lost entries, retention's count of bytes began again, lag was off by the floor, and the answer to OffsetForLeaderEpoch needed some 40 reads. |
| Derive the floor from the clock | It would order rescues that know nothing of each other, but one wrong clock uses up the range. |
| **Add a multiple of one unit** | Chosen. The remainder still counts the entries, so `wire.Distance` and `wire.Adjoins` need no table, and work in a client or a browser. In decimal a person can read it too. |

The unit is 10^12, which is 77 days at 150,000 appends a second. A larger one leaves too few rescues below 2^52, and each takes at least two units. That allows 2,000 with an archive, and about 110 without.

## How it is kept

The floor is in the header of the new cluster's first frame, in four bytes that were zero. That frame starts at the old end and ends beyond the leap, so frames still chain without a gap, and Raft, relays and the rescue's
own checks needed no change. An old frame has no floor, and replays as it did. No stream's row changes until its next append.

A stream's end stays just after its last entry, and conditions go by that. A read from an offset between there and the floor waits. If it were refused as beyond the end, a default Kafka consumer would reset to the latest offset,
and skip whatever came meanwhile.

Two restores from one archive start from the same entries, so each record of a succession has its floor, and the next goes above all of those. Where a record may be missing, the cluster's random ID adds 1 to 64 units.

## What assumed dense numbers

A search by offset subtracted past the start of its batch. A search within a compacted gap could overshoot that. An index that was rebuilt took the leap for a hole. Retention by size counted only what came after the leap.
A striped read and `verify` would have crossed it in tens of thousands of steps or more, and so would a Kafka consumer in a thousand empty batches. Lags, an erasure's count and the estimates of the convoy were off by the leap.

## What it costs, and what is left

An append makes one more comparison when it is planned, and one when it is applied. An offset after a rescue takes six bytes in a row, where it often took two. Kafka's own tools show a huge lag until a group has passed the leap.
On a crowded machine, `BenchmarkTurn/harrowgate` took 2,653, 2,405 and 2,221 ns before, and 2,250, 2,249 and 2,083 after, so the comparisons are lost in the noise. Appends after a rescue were not timed.
`Distance` cannot tell half a unit of entries from a leap. At first that made a partition's count or a group's lag wrong from 500 billion on, even in a log that was never rescued.
[An independent test](../../reviews/restores-and-reads-after-the-leap.md) changed those to `Floor.Between`, which subtracts plainly unless the span starts below the last rescue's floor. Only such a span of 500 billion entries
of one partition is still miscounted. A cursor's lag goes by the list of rescues, and is exact.

A reader is not told that it has seen lost entries. A place in the gap is also where a bounded read or a stripe can rightly end, so refusing it would fail sound readers.

`resume` does not leap. On a true word it loses nothing that was acknowledged or read, and it cannot know that a word is false. To leap at each would break dense offsets after an ordinary power cut, and with
`strict_recovery = false` at every such election. So a false word can still reuse numbers, as part of [that limit](../../../docs/guarantees.md#what-no-protocol-can-cover).

**Tests.** `leap_test.go` and `no_epoch_test.go` in package `rescue`, and `TestAReaderMissesNothingAfterARestoreAndTheToolsCountTruly`. After each rescue the simulator appends to the streams that were written last, and reads on from the
dead cluster's places (`old_places.go`). The planted bugs are `lost-offsets-given-out-again` and `lost-offset-passes-a-new-batch`.

My first check used only the entries that the run had really lost, and the planted bugs took 9 and 66 seeds to catch. The readers now stand three entries beyond the dead log's end, so any rescue shows both.
And 140 passing seeds of `--rescues` had shown nothing, since that mode is about rescuing a majority, and drew no disaster. A third of its runs now end with one.
