# H26: a relay changed its upstream whenever another follower came or went

2027-01-05

**How it showed.** `--kafka` seed 1805, after the fixes for [full links](../overload/H7-full-links.md) had changed its run. Under a steady leader, an append through a relay was unanswered for 3 s.
The leader decided it three times, and each time the relay had just given it up.

**Cause.** A relay that has left the leader chose its upstream by its place in the list of fit followers. A replica whose link came and went changed that list, so the relay moved, and each move gives up all the writes in flight.

**Fix** (`raft/upstream.go`). It stays with its choice for as long as that one is fit, and is not failing.

**Test.** `TestARelayKeepsItsUpstreamWhileAnotherFollowerComesAndGoes`. The fix changes the seed's run, so it was also switched on only from that append on. The seed then passed.

**Cost.** None known.
