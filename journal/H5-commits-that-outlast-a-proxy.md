# H5: commits that outlast a proxy

2027-01-05

**How it showed.** With 700 ms syncs on all five disks and Kafka producers running, commits took 6 to 7 s, and a Go client's append had no success in 100 s.

**Cause.** A proxy must answer within five seconds, so it gives a write up after 4.6 s. The client sent it again through a proxy, where it needed another commit, and so on.
The leader would have waited, but it looked no faster, or the client avoided it.

**Fix.** When the disks alone may make a commit that long, the proxy's "unknown" carries `CommitTime`. The client then moves to the leader, and stays while that answers pings and reports
a latency of a second or more. No timeout changed.

**Test.** `TestAnAppendIsSavedThoughEveryCommitOutlastsAProxysPatience`. Without the fix 7 of 8 seeds had no success in 60 s, and with it 0 of 16.
On real processes the 100 s were not reproduced: at 700 ms, with a lighter load, an append took 10 s before and 11 s after. At 1.2 s, four of five new clients took 41 s before and 23 s after. Those are single runs.

**Cost.** The first try is still wasted. While the disks are that slow, such clients write to the leader even if it has asked them to use proxies. No format changed.

**Still open.** A client that cannot reach the leader (`TestAClientThatReachesOnlyProxiesOutlastsSlowCommits`). The HTTP door uses only its own node, so by reading it is such a client.
A cure would have a proxy wait for over five seconds, or a retry take over its original's place. Neither was tried.
