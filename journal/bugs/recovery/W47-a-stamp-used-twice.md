# W47: a reverted run could use a stamp twice

2027-01-05, fixed 2027-01-06

**How it showed.** The simulator found it: `tideline sim --mistakes --seed 505014` broke "a reverted replica stops at the first message from one that knows better". In the shrunk plan a leader is snapshotted, begins a handover,
and is reverted, all at one instant. It then sends a heartbeat at that same instant. A peer has the handover's envelopes, and its answer does not stop the leader.
In the seed itself the forgotten envelopes were lost. There the checker, which also knew an envelope by its time, took a new one for a forgotten one.

**Cause.** An envelope's [stamp](W24-a-revert-between-two-pulses.md) was its time in nanoseconds. The reverted run made that stamp again, so it remembered the one that the peer echoed.
A real machine would have to send, after the revert, at the same nanosecond of its steady clock as in each forgotten envelope that the peer still echoes. A coarse clock makes that likelier.

**Fix** (`wire/reminder.go`, `raft/reminder.go`). A stamp is now a time and a CRC of the envelope, which includes the previous stamp and the echoes. A run remembers both, and stops at an echo whose digest it did not make at that time.
A pulse to a run that may be of e42393b has no reminder, so its digest goes in the empty sighting that such a release already passes over. No release has had reminders, so their format was free to change.

Folding the digest into the time's low bits would have saved its bytes. But each bit of digest would cost a bit of time, so on a fine clock two stamps would be equal as often as before.

**Why no sound run is accused.** Only its maker computes a digest, once, and records it before the envelope is sent. Peers copy it back. A stamp with no digest, or one from before the digests that the run still keeps, is checked by its time alone.

**What it does not see.** A run that sends the very same envelope at the same time makes the same stamp, and then does remember all that the peer had from it. Two different envelopes share a digest once in 2^32 times.
Digests are kept for at least the last 16,384 envelopes, and times for as many rounds.

**The checker** (`sim/memory.go`) now knows an envelope by its whole stamp. The echo of a pulse is only a time, so it no longer counts as forgotten once the reverted run has sent a pulse at that time. That pulse's whole stamp is echoed beside it, and counts.

**Tests.** `TestARevertIsNoticedThoughTheRunSendsAgainInTheSameNanosecond` replayed the seed, and now runs the shrunk plan under 100 seeds. With the new checker, and digests not compared, 6 of them fail.
So do all six cases of `TestAStampShowsARevertThoughItsTimeIsUsedAgain`. The seed is kept as `TestAnEnvelopeIsNotTakenForAForgottenOneOfTheSameNanosecond`.

**Cost.** Five bytes for each stamp in an envelope between members. The envelopes of one round no longer share a stamp, so a few more are echoed. Up to 512 KB more memory.
Each envelope is encoded once more for its digest, except for frames, whose CRCs stand for them, and bundles, which are summed in place. No benchmark has been run.
The new sizes change the course of the simulator's seeds that throttle a link, which are about 7%.

**Review.** An independent test found no sound replica stopped in three runs with faults, one of them beside `e42393b`.

A stamp now has [a digest of 128 bits](../../decisions/operating/no-old-programs.md), which closes this.
