# Two holes in the recovery protocol

2027-01-04

An independent review read the argument in [recovery-protocol.md](../decisions/recovery/recovery-protocol.md) for steps that the code does not
take. It found two, and each lost a committed frame under strict recovery. Both are now scripts in
`internal/core/raft/testdata`, which failed before their fixes.

## An admission reached back in time

A leader keeps what each member has acknowledged, and decides whether that counts from the member's standing *now*. A
wiped replica acknowledged a frame to a deposed leader, was admitted by the new one, and sent the old one a pulse. Pulses
carried the standing but their term was ignored, so the old acknowledgement began to count, and a frame that had been
overwritten was committed (`commit_ignores_a_later_admission.txt`).

We could have recorded the term in which each peer became Proven. Instead a leader steps down on any envelope of a later
term. That needs no new state, and the sender's reply to the next heartbeat would have deposed it anyway.

## "All" left out the one who knew

An election by all assumes that a committed frame has an intact holder among the voters *that the candidate knows of*.
Every replacement goes from four voters to five, and the majority stays three. So the promotion, and anything after it,
can commit on two old voters and the newcomer. Roll those two back, and all four old voters agree on a log without it
(`membership_by_all_hears_learners.txt`).

With an even number of voters, such an election now needs the learners too. Asking them always would be simpler, but one
dead learner would then keep five strict replicas down after a power cut. A learner that does not know itself promoted
agrees to any log: it cannot stand, so a refusal could block the voters for ever.

## What did not find them

`go test ./internal/core/raft -schedules 20000` passes with the fixes, but its default 300 schedules also pass without the
first. Of 24 deliberate breakages of raft, store, state and index, the first tests caught 17. Six more got a test each.
The one left is a recovery that does not raise the manifest's `Cut`, for which we found no schedule that does harm.
