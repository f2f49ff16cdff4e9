# H7: elections threw away transfers that were advancing

2027-01-05

**How it showed.** One append of 7.5 MB deposed a sound leader on links of 300 Mbit/s, and then its successors. And with three
sites 150 ms apart, three replicas that returned from a power cut saved nothing for 5.2 to 7.2 s: each new leader was replaced
after 0.8 s, while it was bringing a follower level over a cold TCP connection.

**Cause.** Progress was counted in whole messages, so a long one looked like silence. A follower's probes also wait behind its own
large forward. And the time that a new leader gets for levelling the logs was counted from the start of the stall, so the wait for
the absent replicas had used it up.

**Fix.** The driver reports `PartArrived` every 50 ms while a long message comes in, and so does the simulator on a throttled
link. That counts as service during levelling, and for a message that is larger than any batch. The leader says in its heartbeat
when it is receiving one. The bound stays the one in the sum for promise 5, unless no majority without the leader is in touch.
Then the leader is one of the three that the promise is about, and an election could only start the transfer again.

**Test.** The scenarios `large-append-on-slow-links` and `bare-majority-on-slow-links`, and
`TestALongMessageIsReportedWhileItArrives` in internal/server/peer.

**Cost.** One flag in a heartbeat, in protocol 6. A throttled leader that is given appends of over 1 MiB is replaced up to 2.2 s
later. An append that needs over 2.8 s to reach a majority still deposes a leader that has four followers.

**Review.** An independent review saw both scenarios fail without the fix, and found by reading no way for it to keep a leader that a
majority could replace. What was left [has since been fixed](H7-racing-a-slow-leader.md).
