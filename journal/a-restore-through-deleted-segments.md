# A restore depended on segments that retention had deleted

2027-01-08. Found by seed 2795 at `b92e020b`.

The archive's latest state was in segment 17, and retention had deleted the log before 19. Segments 17 and 18 had rotted in the archive. Nobody checks or mends a deleted segment, and the replicas
had dropped theirs. But a restore replays from the latest state, so it stopped at 17, and could not reach the live segments 19 to 23.

The leader now has a new state uploaded once a deletion passes the latest. A restore can use it only when its own segment is archived, so the gap is shorter, and not closed.
To close it, a deletion would have to wait for such a state.
