# seeds-2787: a half cut-off leader that cannot read writes is kept

2027-01-09. **Fixed.** Found by the simulator, at seed 2787 with `--kafka`, at d93ecbac.

**How it showed.** An append was tried five times in 3 s, through two proxies, and was not saved. The leader's queue was nearly empty.

**Cause.** The leader was outside the sound majority. It heard only two of its four followers, and most of their bundles came malformed.
It ignored their probes, as it should. But it looked busy, so each stray result excused that, and the two never distrusted it at the same time.
It would have stepped down by itself if a majority's bundles had been malformed, and two of five are none.

**Fix** (`cannotReadAMajority`). It steps down when at least two members' bundles are malformed, and those that it both hears and can read are no majority.

**Cost.** Two followers that send malformed bundles can set off elections while a third is down. One alone still cannot, so a busy leader of three that hears only such a follower is left to that follower's judgement.

**Test.** The scenario `half-cut-leader-that-cannot-read-writes` failed under 28 seeds of 30, and now under none. With 30 writers, syncs of 15 ms and half of the bundles forged,
30 and 2 missed its 2 s: both followers' bundles must be malformed between two of their probes.

**Wrong guesses.** That it was seeds-891 again. That chores crowded out the writes.

## 2027-01-10: the two failures had to coincide

**How it showed.** The scenario failed under 7 seeds of 120, and 3 before the day's changes. In six of the seven the leader stepped down after more than 1.6 s, or not within the 2 s.

**Cause.** It is the weakness in the last sentence of "Test". A malformed bundle was remembered until that member's next probe, at most 80 ms. A loaded follower sends its bundles
in bursts, as its credit comes back, with 200 to 400 ms between them. So two followers' failures were seldom known together.

**Fix.** A failure now counts for as long as the member's probes are ignored, which is 600 ms. That alone made all six pass.
The cost is that two followers' malformed bundles may depose a leader when they come within that time of each other, if it reads no majority without them.

**A second fault.** In seed 57 the leader that had stepped down won again for its log, and gave up 1.4 ms later, before it had committed that log. It is now a caretaker, like one that was
deposed as too slow: it commits the log and hands over. This changed no count. Seed 57 has its successor standing at 1.92 s, and still misses the limit.

**The scenario.** The seventh seed, 7, never reached the fault: its handover to replica 4 was still under way after the second that the plan allowed. A handover request now needs a ticket,
and so waits in a busy proxy's queue twice. In other seeds the handover was abandoned, and the plan then cut a follower and passed.

| Staging | Seeds that fail, with the longer memory |
|---|---|
| As it was | 7 of 240, of which six had no leader at the cut |
| Also expect that 4 leads | 2 of 30, since handovers are abandoned under this load |
| Quiet the clients for the handover | 8 of 240, of which 7 had no handover |
| No handover: cut whoever leads (chosen) | 1 of 240, and 2 of 240 with the short memory |

The chosen plan catches the first bug under 37 seeds of 40, where the old one did under 33. It is less apt to show the short memory, so a test of the node checks that.

**It now hands over.** 2 of 360 seeds still missed the 2 s, and 4 of 361 with the faster commit rule. The leader stepped down within 0.4 s, but held the best log. In three of those four it won again
or the others were slow to stand, and one stalled sync then used up the rest. But it can still replicate, so it now hands over, and steps down only if that fails. Then none of 360 missed, and none of 720 with the faster rule.
A miss stays possible: one sync in about 250 takes this plan's disks over half a second, and every majority needs the same two of them.

**Wrong guess.** That the rule by which load deposes nobody had excused this leader. The simulated turns take no time here, so the rule does nothing.
