# What grows with the relays

2027-01-08

**The problem.** Relays already formed a tree that mends itself ([relays.md](relays.md)), but it carried only references. Every proxy sent each bundle to every relay.
An independent review measured 12,783 connections and 128 bytes sent for each appended, with 100 relays. Every relay was also sent the list of all 2.5 times a second.
And of 300 nodes, 44 never became ready, with no word of why.

| who gets a proxy's copies | verdict |
| --- | --- |
| every relay | A proxy's bytes and connections grow with the cluster. |
| no relay | Each follower then sends the log up to four times, on a link that appends wait for. Small clusters would get worse. |
| **the relays that followers supply: four for each** | Chosen (`0238a863`). Nothing changes up to 16 relays, and the rest get whole frames from a relay above. |

Both ends work that out from their own list of relays. While two lists differ, a frame needs a repair or a copy is wasted.

With three voters and 60 relays in virtual time, no node sends an append more than 10 times, where its proxy used to send it 62. When six relays with others below them die,
all the rest have the next append within 2 s (`TestNoNodeSendsMoreForEachRelayAndTheTreeMendsItself`). None of this has run on real processes.

A visit now gives the digest of the list that the relay has, and gets the list only if it differs. A node beyond the limit is answered, and both ends log `relay.too-many`.

**The limit stays at 256,** because these still grow with the cluster:

- Every relay visits every voter, with a connection for that, and a voter takes 1,024.
- Each client is told of every relay.
- While no replica is fit, a relay visits all of those before it.
- Every relay takes the whole log.
