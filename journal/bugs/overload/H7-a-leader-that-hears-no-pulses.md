# H7: a leader that heard no pulses saved nothing, and was trusted

2027-01-05

**How it showed.** `--kafka` seed 90, on one build. Every pulse to the leader was dropped, and nothing else. Appends were refused as busy for over 5 s, with no election.

**Cause.** A leader learns of its followers' room from their pulses. It wrote to the end of the room that it knew of, and stopped. It went on answering probes, so it looked idle.

**Fix** (`raft/probe.go`). A leader that is short of room, and has no majority's pulses, answers no probes. Its followers replace it.

**Test.** `TestALeaderThatCannotLearnOfRoomIsDistrusted`.

**Cost.** None known.
