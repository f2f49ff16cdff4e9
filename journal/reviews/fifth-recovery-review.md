# A review of recovery and membership, by machine

2027-01-05

An independent review looked for losses and forks outside [the exception](../../README.md#the-promises). It taught the simulator the mistakes of an operator
([`--mistakes`](../../docs/simulator.md#an-operators-mistakes)), and swept those.

**Examined.** By the sweep: two machines as one replica, mistaken foundings, reverts with memory, the archive's copy of the anchor, and replicas with other sizes and retention, each among ordinary faults and changes of members.
By reading as well: elections, standing, runs, evidence and founding in package `raft`, the anchor and the generation file in `store`, and vetting in `replica`.

**Not examined.** `give-up`, replicas that differ in `strict_recovery` or in their archives, two twins at once, a clone with memory, and relays or Kafka clients beside these mistakes. Nothing ran on real processes.

| found | state |
| --- | --- |
| [L37](../bugs/recovery/L37-a-replaced-machine-restarts.md): a replaced machine, restarted by its supervisor, forked the log. | fixed |
| [L39](../bugs/recovery/L39-a-displaced-run-resumes.md): a displaced run resumed unconfirmed beside its twin, and forked the log. | fixed |
| [L38](../bugs/recovery/L38-a-revert-goes-unnoticed.md): in four ways a revert went unnoticed among replicas that knew better. | fixed |
| [W24](../bugs/recovery/W24-a-revert-between-two-pulses.md): a leader that was reverted between two pulses answered a stale read. | narrowed, and since fixed |

A twin that hears of the other's acknowledgements may stop with the message for a revert. That is safe, and the checker allows it.

**Sweeps.** Seeds 201 to 3,200 had no unexcused fork once L37 and L39 were fixed. Four failed: one more form of L38, since fixed; two that stopped for two frames under one mark, which is the open L22;
and one in which a stopping replica finished a read, which the checker now allows. About one run in twenty ends as excused. Those were not read one by one.
Of seeds 3,201 to 4,700, only 4215 failed. It was a fifth form of L38, since fixed.

**The excuses.** A later review sorted the 32 excused runs of seeds 1 to 600. Seven ended at a reverted leader that could have answered a stale read (W24, or the exception), and 25 at a fork after an unconfirmed election.
The excuse for those asked only that an old machine had voted. It now has the terms of the ordinary sweep (`sim/excuses.go`), and a replica that finds a fork by itself is no longer excused.
Seeds 1 to 2,500 pass, 114 of them as excused. With sightings and evidence ignored, seeds 43, 171 and 308 fork, which the old excuse let pass.

**What the sweep catches.** Each defence was undone in turn. The draw changed a little between these tries.

| undone | caught |
| --- | --- |
| only a named run counts, and a replaced one is stopped, with the check of sightings off | seed 14. With any of those left on, not in 300 to 500 seeds. |
| a first election needs every founder | seed 45 |
| the echo of a pulse | seed 4 |
| the archive's copy of this anchor, and of another | seeds 19 and 83 |
| L39 | seed 839 |
| L37 | by the first draw, which found it, and not by the present one in 800 seeds. Its scenario catches it in every seed. |
| the voters' memory of restarted runs; the digests of frames; a founded disk that hears of a log is Lost | not in a few hundred seeds each. Only the tests of package `raft` show these. |
