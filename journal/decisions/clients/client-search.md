# How a client finds the leader without drowning the cluster

2027-01-04. A client now stays with its node when the leader changes: see [writers-choose-by-latency.md](../writes/writers-choose-by-latency.md).

## The problem

Promise 5 leaves a client about one second once the cluster has a leader, while two replicas may be silent or
mistaken. Trying replicas in turn, each with a timeout, spends two timeouts on them. But 5,000 clients meet the same
trouble at the same moment, so whatever one does in a hurry, all do.

In both designs below a client writes only to a replica that claims to lead, asks others by ping without waiting for
the previous answer, and leaves a slow leader its tries for as long as the others vouch for it.

## First try: dial everybody

Every 25 ms the client visited one more replica, so it had dialled all five within 100 ms of any trouble, and it hung
up on a silent one after 1.5 s. It passed every scripted story. Then it met `workloads/failover.toml`, cut to 26 s and
20,000 appends a second with its 2,000 producers and 3,000 consumers, on a 32-core VM that other jobs were overloading.
The 26 s took over three minutes, the audit found eight spells of more than 5 s with nothing saved, a third of the load
generator's time went on dialling, and the machine had 117,000 sockets in TIME_WAIT. Lateness caused dials, and dials
caused lateness. The wrong guess was that a dial costs about as much as a ping.

## What was chosen: widen slowly

- The search pings the replicas that it is connected to, and dials another only after 200 ms for each open link. One
  witness is nearly always enough. All five are reached within 2 s, which overlaps the cluster's own recovery.
- Giving up on a try no longer closes its connection, and after a lost forward only one append is sent.
- A client does not count its own lateness as a replica's silence.
- A failing address rests for up to 400 ms, a silent one is given 2 s, and a spare connection is kept for 5 s.

The same workload and seed then passed its audit twice, with nothing refused or unknown. Other jobs were still
overloading the machine (load averages of 70 to 110), so these show that it recovers, not how fast it can be. The pauses
are the producers':

| run | handover | leader killed | frozen | cut off |
| --- | --- | --- | --- | --- |
| 5,000 clients, with the generator itself 12 s late | 6.9 s | 10.3 s | 7.7 s | 3.2 s |
| 5,000 clients, with the generator up to 0.4 s late | 347 ms | 927 ms | 1.2 s | 649 ms |
| 500 clients and 4,000 appends a second, another seed | 61 ms | 261 ms | 466 ms | 400 ms |

`TestAppendsResumeWithinFiveSeconds` checks the client's share of promise 5 in virtual time, over 3,000 seeds in which
the cluster takes up to 4 s and the leader may be out of the client's reach. The longest wait is 4.66 s, with no network
delay. It found that a client would wait for ever on a try that a deposed leader had swallowed, if that replica then
led again; a try is now given up when its term has passed.

## More addresses than replicas

Each silent address holds a link open for 2 s, and so slows the search. With ten addresses, most of machines long gone, a
round took over 5 s, and the gone ones came first, since they had been asked longest ago.

- `2419cf1` put off for 10 s any address that a connected replica did not list. A stale replica could then hide every member.
- `ee37135` believed only a replica in touch with most of its voters. That did nothing for a client with no connection.
- Now the gaps shrink as the addresses grow, to no less than 200 ms, so ten are reached in 2.4 s. It needs nobody's word.
  The price is more dials in trouble, and only for a client that knows more than five addresses.

`TestSearchAmongOldAddresses` has all three cases.

## A reader that outlived every address it knew

Under the race detector, `TestReplaceEveryMember` once left a reader waiting for good. A client learned the members only
from a `Welcome`, and the leader from a `Pong` up to 2 s old. One that stayed on the last founder therefore knew only
founders, and that one exits some 60 ms after it first names a new member as leader. Putting the members in each `Pong`
would only have narrowed the gap. A replica now repeats its `Welcome` whenever the members change, and its own successor
always joins before it leaves. A client that is connected to nobody throughout still needs new addresses.
