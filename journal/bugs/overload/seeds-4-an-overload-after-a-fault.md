# seeds-4: a light writer's second write joined the backlog

2027-01-09. **Its cause is fixed.** Found by the simulator, at seed 2515 with `--kafka`, at `0290201e`.

**How it showed.** Five seconds after all were connected, an append had not resumed, though the log went on committing.

**Cause.** Kafka producers connected anew for each retry, and kept the leader's queue full. Its front line took 0.3 s, and its backlog over 4 s. While the front line was that slow, a connection had one write there, and any other went to the end of the backlog.
The client had sent its append through a proxy, and then to the leader too. The proxy said that its ID was retired, so it asked the leader for a new one, while its second try still stood there. That request was shed five times as the backlog's newest, and the sixth stayed in the backlog until time ran out.
So a client with two writes was treated as a flood.

**Fix** (`replica/user_queue.go`). In an overload a connection has one place in the front line. Up to two more of its writes are *held*, and take that place in turn. Only a fourth sends them to the backlog.
That replaces two regimes, of three places and then one, and the timer between them.

The same mistake made a large write wait for every older write in the backlog, in case one was its own connection's. It now waits for those only if its connection has any.
Writes that came back from a siding were not counted as being in the front line. The first version stranded held writes that way, and panicked.

| seeds that miss | `backlog-of-kafka-retries.plan`, of 80 | its median / p90 / longest that passed, in ms | the light writer beside disks slowed by 150 ms, of 100 |
| --- | --- | --- | --- |
| before | 5 | 1,450 / 3,148 / 4,550 | 69 |
| hold only once the front line has stood for 100 ms | 0 | 1,870 / 3,466 / 4,784 | 81 |
| always one place (chosen; measured before a last change that keeps bundles whole) | 0 | 2,136 / 3,083 / 4,267 | 57 |

**Tests.** `TestALightWritersNextWriteDoesNotJoinTheBacklog` and `TestALargeWriteDoesNotWaitForTheWholeBacklog` have the two causes, with no seed. `TestAppendsResumeBesideABacklogOfKafkaRetries` runs the shrunken plan under 30 seeds, and 2515 is back in the sweep.
Three tests of the queue counted three places for each connection, and now count one, which is stricter. One of them bounded the backlog to 100 stretches, beside 13 in the front line, and now bounds both together to 106. The half of E17 in which a light writer waited as an overload began is cured too.

**What it costs.** The median above is worse, since more writes pass through the front line. A held write costs an allocation, in an overload only. No format or message changed.

**What failed.** We guessed that retries, which add nothing to a frame, were using up the leader's window. Releasing a frameless round's room at once made the light writer miss under 60 seeds of 60, against 48. Why was not traced.

**What is left.**

- The leader still decides writes whose connections have closed, and each new connection gets a place. So clients that connect for each try can make the front line take 2 s in that plan.
- `TestALightWriterIsServedDuringAnOverload` stays marked. Its log saves two or three appends a second for nine writers, so even a perfectly equal round and a commit take 4 to 5 s. And a client that tries several nodes has a place through each.
- `--kafka --seed 170` failed with this change. That bug is about as frequent without it: see [seeds-170](../kafka/seeds-170-kafka-batches-after-an-overload.md).
