# H7: Kafka and HTTP writers between distant sites

**How it showed.** In the round `distant` on a very crowded machine, HTTP writers paused for up to 12 s and Kafka writers for 7 s, after a power cut from which three replicas returned.
Go writers resume about 2.6 s after those have started. What follows is about the rest.

## HTTP

**Likely cause.** The writer gives each try 0.5 s, and a write through a follower needs 0.3 s with no queue. A retry was decided like a new write, so it waited behind the backlog of the outage,
and timed out in its turn, although its original was saved. That is shown in a test. The 12 s were not reproduced, before the fix or after.

**Fix.** Where a write takes 125 ms or more, a replica that holds the original answers a retry on a new connection [as a linearizable read](H5-commits-that-outlast-a-proxy.md#a-client-that-cannot-reach-the-leader).

**Test.** `TestARetryOfASavedAppendDoesNotWaitBehindOtherWrites`, which fails at a follower without the fix.

**Cost.** One look-up for each numbered append on a connection that is under a second old, where writes are that slow.

**Since.** In 12 power cuts, ten of them with the whole round on one core, the longest pause was 4.1 s. The writer spends 0.7 s on each of the two silent hosts in its round.

## Kafka: still open

franz-go's own log was read for two pauses, of 6.0 and 4.9 s. It asks one broker after another for metadata, the silent ones included, and each of those costs 0.6 s: its dialler's 0.5 s and a back-off.
That dialler shuns a host for only 0.5 s, so the client comes back to it. In the first it called on silent hosts three times after the log had resumed, and in the second three times running.
No server takes part in those calls. The rest of the time was ours:

- Metadata is linearizable, which takes 0.25 to 0.4 s at a follower. At the relay it twice took over the client's 0.5 s. To answer sooner could hide a topic that was just made, and was not tried.
- One first produce request outlasted its 0.6 s. Its retry was answered from the state in 8 ms.

That missed 5 s in 1 of those 12 power cuts. A dialler that shuns a silent host for longer should help, and has not been tried.
