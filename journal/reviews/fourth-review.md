# The fourth review

2027-01-05

An independent review attacked what was built after 0e37848: witnesses, guarded growth, elections between distant sites, wide appends,
the leader's queue, the watchdog, gateways, the host's turns and the choice between leader and proxy. It read the code, and wrote a plan or a
test for each suspicion where it could. It ran nothing on more than one machine. [changed-tests.md](changed-tests.md#the-second-review) has its
verdicts on the tests that changed.

## What did not hold

| finding | how it was shown | now |
| --- | --- | --- |
| **Acknowledged entries were lost with a relay in reach that held them.** A relay saved its frames at once and its proof once a second. After a power cut it could not prove what it held, and was ignored. The checker excused that. | `witness-that-is-a-restarted-relay` without its long pause lost entries in 29 of 30 seeds. Before witnesses it lost them in 1. | Fixed: the proof is saved ahead of the frames. None of 30. |
| **A late witness could miss its error.** If its ping met a replica between leaders, it was then served from the new history, and the next proof replaced its own. | The trace of `witness-comes-too-late`, with the replicas restarting as the clients return. | Fixed: any forked replica turns it away, and a client compares each proof with its last. |
| **Whoever could read one manifest could stop elections for good,** given any login. The key never changed, even when its replica was removed. | A script: one forged proof, and four intact voters elect nobody. | `proof_key_generation` replaces the key. A removal does not do that by itself. |
| A stolen relay could give a client a proof that nothing would supersede. | By reading. | Fixed: a replica says that it is false. |
| A relay that was behind synced a manifest for each new proof. | 24 to 37 in two seconds, against 6 to 9. | Now every flush of a relay has one, and its flushes are 8 ms apart. The review did not measure that. |
| **One user could starve the rest** while a third's huge write waited for the window. | A write of 100 bytes was still waiting after 10,000 of another user's. | Fixed. |
| **A client never left a leader that only its own link made slow.** It assumed that no proxy can be faster than the leader. | With 75 ms each way on that link alone, no append was prompt five seconds later, in 20 of 20 seeds. Before that rule all 20 passed. | Fixed, for delays over 50 ms. `slow_link_to_the_leader.txt` holds it. |
| **The leader never took its clients back from the proxies.** It measured the log's rate by positions, which leap 4 GiB at the end of each segment. Its test fed it bytes. | Ten minutes at 30 MB/s, after it had carried 100. | Fixed, and the tests use positions. |
| The README promised a better log 1.2 s at any distance. At 150 ms it gets 0.6 s. | A holder with a disk slowed by 150 ms lost an acknowledged entry in 39 of 100 seeds, against 2 before. | The design allows it. The documents now say so. |

Two of these were hidden by a test that was kinder than the world: a pause before a power cut, and a counter in place of a position.

## What held

- **Forgery.** The review found no way for a client or a relay to get the key, or to make a proof without it. A proof does not carry over to a
  restored cluster. A false one costs one HMAC, which is charged to its user.
- **An upgrade.** Five directories written by a6f969f opened, took appends, and opened again.
- **Growth.** No order of additions, removals and replacements that was tried on paper gets round the guard. One suspicion was wrong: a
  restart from a checkpoint forgets where the membership's frame ends, which would satisfy the guard at once. But each leader's first frame repeats the membership.
- **Pre-votes during the grace period.** A holder with a sound disk was never passed over, in 560 runs at round trips of 100 and 150 ms.
- **Wide appends.** The review found no path by which a reader, a checkpoint or a snapshot sees half of one. With every append wide, 40 seeds passed
  through full disks, a handover and a crash. It missed two bugs there that the sweep then found: a deferred cancellation, and a quota counted twice.
- **The watchdog and spare producer IDs,** by reading. A forwarded connection is encrypted on both legs and logs in at the other replica, so rights and quotas
  apply there. A producer's state is still charged to its user.
- **The host's turns,** by reading. No wake-up can be lost, envelopes keep their order, and no goroutine that runs a turn recovers from a panic.
- **Gateways.** With four gateways and four relays frozen at once, appends paused for 0.9 s on modelled machines.

## What is open

- **Load may be able to depose a leader.** Retransmissions on the data lanes count against it even under load, and a full link drops packets. The review could not
  try that. A full link can already make a leader seem distant: that has been seen with modelled links of 80 Mbit/s.
- A delay of under 50 ms on a client's own link to the leader is endured. The fix was not timed on real machines, and no verb of the simulator slows one link.
- A wide append that is being decided when the leader's disk fills gets no answer until there is room, and other writes wait behind it until they are refused. By reading.
- A relay of a6f969f whose ID is 9001 or more silently becomes a gateway. By reading.
- Drawn plans have at most one gateway, so no seed reaches the rules for four or more.
