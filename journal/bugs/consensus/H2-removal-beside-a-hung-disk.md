# H2: `member remove` beside a hung disk stopped the cluster

**How it showed.** One disk of three had hung, and appends went on. Removing a well replica ended as unknown, and there was never a leader again.

**Cause.** The leader counted any replica that pulsed and was within its cache. A removal takes effect before it commits, so the new
majority needed the hung disk, both to commit the change and to undo it.

**Fix** (`writes` in `raft/membership.go`). The voters change only if a majority of the next ones have room, and have synced a frame within
the last 1.2 s. In a quiet log the leader seals an empty frame, and the client's retry finds the answer.

**Tests.** `membership_removal_needs_writers.txt`, `membership_removal_in_a_quiet_log.txt`, and the scenario `removal-beside-a-hung-disk`.

**Cost.** In a quiet log a change takes one more commit and one retry. A disk that hangs within 1.2 s before the change, or after it,
still stops the smaller cluster until it answers, as any lost majority does.

**Review.** An independent review saw the tests fail with `writes` switched off, and the first reproducer hold.
Each of its conditions was later undone alone. No test needed the room, and now `membership_removal_needs_room.txt` does.
