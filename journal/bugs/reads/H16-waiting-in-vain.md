# H16: reads that waited for ever, in silence

**How it showed.** After a forced restart with two survivors of five, a following consumer got neither an entry nor an error. And a plain read with a
timeout of 5 s, moved to a replica that was behind and had no majority, still waited after 45 s.

**Causes.** The client believed "wrong cluster" only from most of its addresses, and three were dead. And a read's timeout ran only while it had no
replica, however useless the one that it had.

**Fixes.** A replica whose cluster carries on from the client's says `Superseded`. The client believes one such replica, but not a relay, once it has
tried every address and found no leader, nor a majority that could elect one. Before that it might be the rehearsal of a restore. The user still sees "wrong cluster".
A read with an end times out if its replica has no leader and sends nothing, though it has credit. The error names that replica.

**Test.** `waiting_in_vain.txt` in internal/core/caller/testdata. Without the fixes its first and third stories never end.

**Cost.** A plain read no longer outlasts an outage that is longer than its timeout, which is what its documents say. `Hello` has a new refusal.

**Review.** An independent review found that any election of the live cluster made a client believe a rehearsed restore, and end all its calls with "wrong
cluster". It now also requires that most replicas do not answer as the old cluster. The last story of `waiting_in_vain.txt` shows it. Both reproducers still hold.

## The orphaned relay

**How it showed.** A relay that was away while every replica that it knew was replaced had nobody to ask. It was not ready and sent readers away, but for ever. So was a gateway
that restarted with an old config.

**Fix** (`raft/relay_recall.go`). Replicas remember each relay's peer address and pass it on in their pulses, at once to a replica that is joining. Once any replica has been removed, the leader sends each
absent relay a beacon every second, and the relay visits it. The addresses are not in the log, where any relay's key could cause writes, and where they would need a new format.

**Test.** `TestARelayOutlivesEveryReplicaThatItKnew`.

**Cost.** A list in one pulse of 16, in protocol 7. A leader dials a retired relay's address once a second, until the list of 256 needs its place. A relay that has
moved while it was away is not found, since neither side has the other's address. Its config must then name a present replica, as a new relay's must.
`TestARelayIsFoundThoughItMovedWhileItWasAway` shows that, and is expected to fail.

At first a relay was forgotten after 30 days, and so was orphaned again. `TestARelayIsFoundHoweverLongItWasAway` failed then. An address now leaves the list only when that is full,
or when the relay is seen at another. To call only once a minute after the 30 days was tried, but that missed the test's limit of 10 s, and an independent review undid it.

**Review.** An independent review found the relay orphaned again if all replicas had been down at once, since the addresses were only in memory. Each replica now writes them to `relays.json`,
in the background, when one changes and every hour. `TestARelayIsFoundAfterAllReplicasWereDownAtOnce` fails if that file is not read.
