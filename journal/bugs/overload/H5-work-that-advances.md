# H5: work that was advancing was thrown away

## Reads and appends on a slow or shared link

**How it showed.** On a healthy cluster behind a link of 100 Mbit/s, 46 of 50 readers of 4 MB and 45 of 50 writers of 1 MB failed after
60 s. The link carried 780 MB each time.

**Cause.** The client's timers counted only whole messages. A read's first message had 1.5 s, and an append 150 ns a byte. Pings wait behind
both, so the node also looked silent. The client moved, and its retry shared the link with the try that it had given up.

**Fix.** The client learns that a message is *trickling*: from its own socket for replies, and from a new message, `Arriving`, for requests.
Its socket cannot tell it the latter, since buffers hide megabytes. The slow link may be one node's, and then to wait would break promise 5.
So the client leaves the first such node as promptly as before, and hangs up so as to free the link. If the next trickles too, it counts bytes as
progress for as long as they come (internal/core/caller/trickle.go). The same 50 readers now take 26 s, where the link needs 16, and the writers 5 s.

**Tests.** `trickle.txt` in internal/core/caller/testdata, and `TestALargeEntryCrossesASlowLink`, in which neither call ends without the fix.

**Cost.** A new message in protocol 6. On a slow link the first try is still wasted, and a node that dies in the middle of a trickle is left up to 1.5 s later.
A large request had 30 s to arrive, since others may be waiting for its memory. At the native door that now holds only while over half of that
memory is in use (`TestASlowRequestHasTimeWhileMemoryIsAmple`). So a slow sender can keep up to half of its user's share for as long as it sends.

**Review.** An independent review found that the patience itself broke promise 5 in two ways. With two replicas behind a slow link and a sound majority beside
them, an append waited at the second for as long as it trickled. And with only the leader behind one, the client came back to it within a second or two, still
patient, and stayed. Writes now leave two trickling routes before they wait, and a node that trickled is avoided for at least 8 s. The last two stories of
`trickle.txt` show both, and two earlier ones have one more move. That costs a writer on a slow link of its own one more wasted try.
The Kafka door now renews its 30 s as the native one does (`TestASlowProduceHasTimeWhileMemoryIsAmple`).

## Many streams from the archive

**How it showed.** A read of 100 streams from an archive that takes 30 ms a request had no entry after 120 s and 15,000 requests.

**Cause.** A read from an index fetches a level of all its streams' indexes at a time. One from the oldest entry, which is the default, did not: it
walked each stream in turn. That outlasted the client's patience, and each retry began from nothing. Beyond some hundreds of streams the
prefetch also ran out of its budget.

**Fix.** Such a read prefetches too, and the budget grows with the number of streams. 100 and 1,000 streams each start in 0.2 s.

**Test.** `TestAReadOfManyStreamsFromTheOldestTakesFewRoundTrips`: at most 12, where there were 6,144.

**Cost.** A job for the widest read may prefetch 5 MiB of index blocks, where it was 1 MiB, and remember four times as many.

## A read on a slow disk

This no longer showed. Turns on the disk now shrink with the queue, and twelve readers of scattered entries were all served in 36 s.

## Fills over a slow link

**How it showed.** At 40 Mbit/s, an emptied replica that lacked 105 MB was sent 301 MB in 60 s, and was still not whole.

**Cause.** A peer had 0.8 s to answer a `Fetch`. Later answers were dropped, and each retry queued behind them.

**Fix.** The limit doubles, up to 16 times its length, when frames arrive that had been given up, and falls again when answers are quick. Silence
does not raise it. The same replica is now whole after 28 s and 138 MB. At 20 Mbit/s, where the link needs 42 s, it takes 81.

**Test.** `TestFetchesGetLongerOnlyWhileFramesComeLate` pins the rule. The figures are from runs by hand, with a link shaped by the kernel.

**Cost.** After a spell of lateness, a source that has just died is waited for longer, up to 12.8 s once.

## A relay on a slow link, and a slow HTTP body

**How it showed.** At 10 Mbit/s a relay took 59 s over an append of 8 MB. And the HTTP door gave a body 30 s, however steadily it came.

**Cause.** A relay shunned a source that gave it no whole frame for two of its patiences. Each new source began the transfer again, beside the abandoned ones.

**Fix.** The relay hears that a message is arriving. It leaves the first such source as promptly as before, since the slow link may be that source's. The second
gets 16 times as long, and later ones 256 times, while bytes keep coming. An HTTP body gets 30 s for each 16 KiB. Strangers gain nothing: only a
user's body is read, and the gate closes anyone else after 10 s.

With the link shaped by the kernel, the same append now takes 13 s and 17 MB, where 373dcb2 took 56 s and 71 MB.

**Tests.** `TestARelayOnASlowLinkStopsMovingOnFromTransfersThatAdvance` and `TestABodyHasTimeForAsLongAsItComesSteadily`.

**Cost.** One transfer is still wasted. A relay that meets two slow sources in a row stays with the second for up to 19 s. A user can keep a place at the HTTP door, within its share, by sending 550 bytes a second.
