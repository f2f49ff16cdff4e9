# Why readers paused for longer than writers

2027-01-08

**After a handover for a slow disk** they paused for 400 to 1,400 ms. The simulator showed 402, so it was made to print each node's state. The former leader applied nothing for over a second, said that it was behind, and kept gaining readers.
They came from the new leader. A reader ranks a follower that is behind above the leader, so that load cannot drive all readers there. So it left a node that served it in time, and its search then took 400 ms to dial another.
It now stays for a second unless it finds a follower that keeps up, and dials the next at once (`caller/source.go`).

My first guess was that the node's "behind" flickered between the fits in which a slow disk takes frames. It does, for 200 ms, and now lasts 0.9 s beyond its cause. That alone gained nothing: 447 ms against 411 on real processes.

**A frozen follower** held its readers for 660 ms in all-sorts.toml: 300 before a ping, and 300 for its answer. A reader whose entries had come often now pings after 100 (`longestQuiet`). The 300 for the answer stay, since hypervisors stall for nearly that long.
A reader of a quiet stream still takes 600.

That shifted a test's timing, and showed an older fault. When followers lose their leader, a reader turned to that very leader, on a view that was 3.6 s old, and stayed for 100 ms after the election.
A leader's word now counts only while it is fresh, and of the latest term.

**A read of the whole log** tried a slow node again every 5 to 10 s, and each try cost 40 ms. That rest now doubles, up to 40 to 80 s.
