# A review of recovery and membership, by machine

2027-01-05

An independent review looked for losses and forks outside [the exception](../README.md#the-promises). It taught the simulator the mistakes of an operator
([`--mistakes`](../docs/simulator.md#an-operators-mistakes)), and swept those.

**Examined.** By the sweep: two machines as one replica, mistaken foundings, reverts with memory, the archive's copy of the anchor, and replicas with other sizes and retention, each among ordinary faults and changes of members.
By reading as well: elections, standing, runs, evidence and founding in package `raft`, the anchor and the generation file in `store`, and vetting in `replica`.

**Not examined.** `give-up`, replicas that differ in `strict_recovery` or in their archives, two twins at once, a clone with memory, and relays or Kafka clients beside these mistakes. Nothing ran on real processes.

| found | state |
| --- | --- |
| [L37](L37-a-replaced-machine-restarts.md): a replaced machine, restarted by its supervisor, forked the log. | fixed |
| [L39](L39-a-displaced-run-resumes.md): a displaced run resumed unconfirmed beside its twin, and forked the log. | fixed |
| [L38](L38-a-revert-goes-unnoticed.md): in four ways a revert went unnoticed among replicas that knew better. | fixed |
| [W24](W24-a-revert-between-two-pulses.md): a leader that was reverted between two pulses answered a stale read. | narrowed, and open |

A twin that hears of the other's acknowledgements may stop with the message for a revert. That is safe, and the checker allows it.
