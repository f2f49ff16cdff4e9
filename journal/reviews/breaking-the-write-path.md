# Breaking the write path

The write path through proxies (packages `proxy` and `compact`) was tested and reviewed by someone who had not written it.
When the review began, it passed 599 of the first 600 seeds. This is what that had hidden, and why.

## A fallback hides a mechanism that never works

A follower that lacks a bundle asks for a repair. The request named the frame by a mark that was computed from the
header's own length, so it was right only for frames of one block. **No larger frame was ever repaired,** which in
production is nearly all of them. Every missing copy cost the 300 ms timeout and a resend of the whole frame.

No seed failed, because the resend is correct, and the notice `log.repair-requested` was reached all the time. A unit
test found it, by the luck of putting four batches of 1 KB in one frame. The lesson is that a fast path needs a test of its
own speed. `missing-copies` drops every copy and wants 95% of appends within 40 ms. With the bug, none were.

For the same reason, a compact frame that fails to expand now fails the run, unless something was forged.

## Order cannot be seen through sequence numbers

In a handover the old leader forwarded the writes that it had held back. Some had come from the successor, which by then
had later writes from the same connections in its own queue. They were decided in the wrong order. The simulator's Go
clients all number their appends, so they saw a gap, retried, and were right. A client without numbers would have had its
appends swapped, with no error.

This was found by reading. The check that now guards it needs no new kind of client: a gap that an *earlier* request of the
same connection then fills is a breach of order. It failed 9 of 10 seeds of `handover-to-a-proxy`, and 6 of 400 ordinary
seeds.

| option | |
| --- | --- |
| The new leader puts returned writes at the front of its queue. | It needs a second queue, and must hold its own clients' writes until it knows that none is still to come. Not built. |
| The new leader calls its writes in flight unknown at once. | Simple, but a handover would then leave writes in doubt. Not built. |
| The old leader refuses writes that it would send back to their proxy. | Chosen. A refused write is sent again within milliseconds. |

Refusing alone leaves a way round through two quick handovers. So a new leader also decides nothing until its own forwarded
writes are answered or given up. That can add 80 ms to an election, if the old leader is in touch and silent.

## Waits without a bound

The check that every write is answered within 5 s of a node's running time found two (`late-results`). The proxy's timeout
was twice its latency with no cap, so a minute's freeze made one lost bundle wait for minutes. And writes queued without
limit behind a window that was full of lost ones. The first fix for the queue looked at the age of its head, and failed 3
seeds of 10: the queue is fair, so its head is not its oldest write. It now goes by how long the leader has been silent.

The cap has a price. A leader that steadily takes more than 2.4 s has all its proxies answer "unknown".

## Promise 5 through a relay

It failed in five ways, each of which had to be mended before the next was seen.

1. A node tells of new relays only when it is pinged, and a contented writer never pinged. So it never heard of a relay
   that started after it had connected, and adding relays would not have drawn running producers either.
2. The client's search left relays out, since dozens would slow it. They now have a search of their own.
3. A relay that lagged named no leader, to send its readers away. That sent its writers away too.
4. A relay stayed with a follower whose link to the leader flapped, because now and then a write got through.
5. A relay refused a connection while it restarted. Its next turn came 2.75 s later, after eight silent addresses.

## Clients that moved too readily

One slow write, a late success from another node, and a leader that had become faster could each make a client leave a good
node for half a minute. A refusal for lack of room made it go from node to node with no pause.

A client that prefers relays and keeps off the leader could also tour nodes that lose writes for the whole five seconds
(`relays-that-lose-writes`). After a second without progress it now puts the replicas before the relays.
We first sent it to the leader. In `overload` that drew everyone there, and the leader was deposed in 16 seeds of 16. It still
was in 34 of 40 if the client had also to have moved or lost a try, and in 37 of 40 if its node had also to have stopped saving.

One weakness remains. A node with no writes reports no latency, so it looks fast. Between distant sites a lone client tries
the other nodes in turn, and may do so again once it has stopped avoiding them. We first hoped for one move in 20 s, and saw
up to five. `lone-distant-client` asks only for what the rules imply: at most nine in 30 s. Likewise a client
that returns to an idle node which loses writes pays 300 ms to find that out. With six of nine nodes broken, that was up to
half of one second's appends before writes that ended as unknown were counted in a node's latency, and over a tenth after.

## What a hostile relay could do

| | now |
| --- | --- |
| Send voters other bytes under the same checksums. | This never worked, since bundles are named by SHA-256. With the name changed to a CRC, the sweep catches it. |
| Ask for the same 8 MB repair without end. | One repair for each frame that was sent to it. |
| Hold up another relay's log with a compact frame. | Only the source's frames may wait. This has no test. |
| Send references that expand to gigabytes. | A message may expand only to the size of one that is sent whole. |
| Pin a large bundle in the leader's memory with one tiny write. | A bundle that is mostly waste is refused. |
| Withhold its copies, or flood the others' caches. | It still can. The leader then sends those bytes itself, as in a plain star. |
