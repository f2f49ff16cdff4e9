# K34: a flood of InitProducerId caused elections

2027-01-09. First seen in [the black-box check](../../reviews/audit-of-the-shelf-and-users.md), and not isolated then.

**How it showed.** `attack -leader-only new-producers` pipelines that request on 500 connections. With five replicas and the attacker on one core, the leader was replaced in 7 runs of 7. On three cores it was not.

**Cause.** A print in the monitor showed that followers mostly found the leader *distant*: its usual round trip was 30 to 45 ms, and a majority's 2 to 4. A trace showed 75 goroutines ready to run, on average.
A connection with 256 requests unanswered leaves its poller, and each response then wakes its own goroutine. A user's few workers should bound those. But a step that never blocks gives its worker
back before the next goroutine runs, so all of them found one free, and all stayed in Go's run queue. A peer's message waited behind them. Any request that is cheap and slow to be answered would do the same.

**Fix.** A goroutine that gets a worker yields once, while it holds it. The user's other connections then park, so one user has only about as many goroutines ready as it has workers. That is at all three doors.

| option, on one core | runs with an election | the bystander's longest wait |
| --- | --- | --- |
| before | 7 of 7 | 193 to 505 ms |
| While timers are late, pollers and workers rest for up to four times as long as they worked. | 2 of 3 | 308 to 393 |
| **A worker yields.** | 0 of 6 | 146 to 368 |
| A poller that is behind yields too. | 0 of 3 | 303 to 536 |
| Both also wait for Go's network poller every 2 ms, by an eventfd. | 0 of 3 | 140 to 190 |

The last left the most margin: the leader was found distant in 20 to 50 observations, against 300 to 1,500 now. It was not taken, since where other goroutines keep every processor busy it would leave all
users' work 2 ms in each 10. That is by reasoning, and was not measured.

**Wrong guess.** That the IDs caused the elections which were first seen. The round `producers`, alone on one core, had 160 leaders, at much the same rate for five minutes after its flood had ended.
Those are a starved machine's (K64). On four cores `dormant` had 15 leaders with 35 faults.

**Test.** `TestAUsersCrowdDoesNotFillTheQueueForTheProcessor`. Another goroutine waited for all 500 steps, and now for under 50.

**Cost.** One pass through the scheduler for each request that a poller does not take.

**What is left.** A busy Go process looks at its peers' sockets only every 10 to 20 ms, which is near the 25 ms from which a leader seems distant. So on one core an election is still possible. That is part of S6.
