# K12: a lagging coordinator confirmed an evicted member

**How it showed.** By reading, when [coordinators left the leader](../../decisions/kafka/group-coordinators.md). For the 2 to 10 s until its replica counted as stalled, a former coordinator answered heartbeats from memory.

**Cause.** It saw "the deal" every 50 ms, but in its own replica's state, which was old.

**Fix.** A coordinator with members confirms the deal by a linearizable read every 200 ms. If the last is older than the deal's life, a heartbeat waits for one that began after it arrived, and is refused after 4 s.
A lease had been turned down because it would refuse sound heartbeats in an overload. Waiting avoids most of that, and the member counts as heard when its heartbeat arrives.

**Test.** `TestALaggingCoordinatorConfirmsNoMemberUntilItHasCaughtUp`. It was not staged on real processes.

**Cost.** Five linearizable reads a second for each replica that has members. While those take over about 0.4 s, heartbeats are slow, and beyond 2 s some members look for their coordinator again.
