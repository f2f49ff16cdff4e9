# W47: a reverted run can use a stamp twice

2027-01-05. Open.

**How it showed.** `tideline sim --mistakes --seed 505014` broke "a reverted replica stops at the first message from one that knows better". In the shrunk plan a leader is snapshotted, begins a handover,
and is reverted, all at one instant. It then sends a heartbeat at that same instant. A peer has the handover's envelopes, and its answer does not stop the leader. The seed itself does the same 154 ms after its snapshot, with peers that have just restarted and so have no other stamp.

**Cause.** An envelope's [stamp](W24-a-revert-between-two-pulses.md) is its time in nanoseconds. The reverted run made that stamp again, so it remembers the one that the peer echoes.
A real machine would have to send, after the revert, at the same nanosecond of its steady clock as in each forgotten envelope that the peer still echoes. A coarse clock makes that likelier.

**Why it is not fixed.** Whatever a run derives from its memory and its clock is the same both times, and that includes a counter or a random stream. To the peer, a stamp that comes twice is a round with two envelopes, or a repeat.
A digest of the envelope beside each stamp would tell them apart, but changes the protocol and the size of every envelope. That was not attempted.

**What still holds.** The echo of a pulse, the sightings and the digests of frames are checked as before, and so is any other forgotten stamp.

**Test.** `TestARevertIsNoticedThoughTheRunSendsAgainInTheSameNanosecond` is expected to fail. The checker makes no excuse for it.
