# One retry table, one fair queue, one route

2027-01-08

**The problem.** An independent review counted six routes, four route controllers, four places that answer a retry, and three fair queues. None shows in a profile, so this was for the reader.

| | what was left | now |
| --- | --- | --- |
| retries | Three mechanisms answered one early: at once for Kafka, after a linearizable read for the others, and ahead of its round. Each had its own look-up, and two a list. | One list and one look-up (`replica/retries.go`). An entry says whether it needs a read, and whether a round has it too. |
| fair queues | Four loops of deficit round robin: a poller's users, the inbox's lanes, and the users and the connections of a node's queue. | One (`fair.Turns`), used four times. |
| routes | One in the code already: every node queues a write, and then decides or forwards it. The six are chains of that. But clients' and proxies' writes were admitted by twin code. | One `admit`. |
| controllers | Four. | **Still four.** |

**The code is hardly shorter,** since what was shared was the smaller part of each. No test of fairness, quotas, conditions or at-most-once had to change.

## What was not merged, and why

- **The three queues stay three.** Each guards another thread in another unit: a poller's nanoseconds, the turn's work and the log's bytes. A user whose requests are tiny and slow passes any one that counts bytes.
- **The planner still recognises retries.** That is the at-most-once rule itself, and it alone sees what is uncommitted. The table only answers sooner.
- **The controllers run in different places, on different facts.** The leader alone knows that its links are full (`proxy.Offload`), and says so in one bit. A Go client can probe other nodes, and a relay its upstreams.
  A Kafka client can only be sent away by its own broker, which sees no other node. The nearest pair is the two detectors of a slow route. They share one subtraction: one compares with other nodes, and the other with its own past.

## What changed in passing

- Every early answer now goes past `deliver`, as only one kind did. A node that merely repeats old answers no longer tells clients that it is saving.
- A retry whose read is slow no longer holds up those behind it.
- One connection that stalls a poller costs its user at most 100 ms of turns.

**A cost.** A case of 128,000 new topics in `test/cost` went from 99% of its budget to 110%, partly by closures in the shared loop, and partly by one more checkpoint. A lone member now skips the loop.
With cheaper counts, quota checks and checkpoints it came back to about where it was.
