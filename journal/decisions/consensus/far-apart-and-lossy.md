# Far apart, and lossy

2027-01-05

## The problem

The worst case added up to 6.5 s at a round trip of 150 ms, where the design promises 5. Of 10,000 `--rescues` seeds 21 failed.
And a leader that lost packets kept its place, since most of its answers were on time.

## The sum at 150 ms

| option | saves | verdict |
| --- | --- | --- |
| A shorter grace period. | as much as wanted | No. It decides whether a holder that starts late is heard at all. |
| Do not wait for the log of a leader that has just been deposed. Its commit position shows that its tail was never acknowledged. | 1.2 s in a common case | Not built. The design says that any better log is waited for, and two rollbacks can defeat the argument. |
| Run the pre-vote during the wait. A voter says how much of its wait is left, and the request for the real vote arrives as that ends. | 0.7 s | Kept. |
| Do not wait for a rival whose better log has had its whole wait. | 0.4 s | Kept. |
| Let the waits for a better log shrink to what the promise can spare. | 1.0 s | Kept. The full 1.2 s stays up to 100 ms. |

The old sum also had the wrong client. A new one behind a relay needs two writes of three round trips each, which is 1.0 s and not 0.4.
Without that the better log could have kept 1.2 s everywhere.

The last option has a price: beyond 100 ms a holder of entries that nobody knows to be committed has 1.8 s to win, and not 2.4. A sound one
needs about 1.5. The simulator's check of that wait was changed to match, and it is as before up to 100 ms.

## Telling loss from chance

Delay cannot show 2% loss within two seconds. A follower has 25 pulses a second to go by, and a late pulse may only have waited for
a processor, which is what overload looks like. TCP knows, so the host now reads `TCP_INFO`, less the retransmissions that proved needless.

| rule | what happened |
| --- | --- |
| Any lost pulse in the last 0.6 s. | With 5% loss everywhere (`everyone-mediocre`), over 40 of 2,000 seeds had a needless election. |
| Over 1%, and eight times the rate to a majority in the last 3 s. | That passed, but **real idle links with 0.5% loss deposed a leader within 30 s.** A few hundred packets often have no loss. A frozen process also lost two or three pulses at once, and looked lossy. |
| Add a history of 30 s that supposes one more loss than was seen, and ignore a single burst. | No distrust in five minutes at any of three distances. But in the simulator an earlier fault's history hid a leader that lost a sixth of its messages. |
| Count that history only up to 1%. | In a cluster's first seconds the supposed loss hid a real 2%. |
| Suppose a quarter of a loss. | On real machines 5% was found in 1.6 s, but not 2% on the way out: the other direction halved it. |
| Give each direction its own rate, once it has four losses. | Both take 1.6 s. But in one simulated run a link that lost 6% of its pulses, and far more of its writes, was rarely seen to. |
| Count heartbeats too, look back twice as far after a fresh loss, and count the history only up to 0.5%. | Kept. Not run again on real machines. |

## What the failing seeds showed

| cause | change |
| --- | --- |
| The head start over a poorly connected candidate ran out during the grace period, when nobody could use it. | It counts from the end of the wait. |
| While the others waited for a deposed leader's longer log, only it could win, and it did, up to four times. | After a term with a commit, or two without, it goes last. |
| Rivals stood in the order of their IDs, but one with a better log and a higher ID waited for nobody, and nobody for it. | Logs come first, then IDs. |
| Two replicas each granted one rival a pre-vote, waited equally long and split the vote, five times running. | Rivals that were refused count too. |
| A pre-vote was won with a slow outsider's help just before the grace ended. The election waited for that ballot, and was overtaken. | Such a win waits two turns for the sound replicas. Of 4,000 distant plans 14 fail, and not 19. |
| A won pre-vote was acted on 0.6 s later, after its voters had elected another (`everyone-mediocre`, 3 in 1,000). | It is asked again while it waits, and a voter may take it back. None of 2,000. |
| A leader that could not hear two followers committed through a slow one, and its pulses looked well. | It reports its own round trip and sync to a majority. |
| A peer with a fast clock overstated how long it held a pulse, seemed next door, and made a sound leader look distant. | An impossible figure is not believed. |
| A follower excused its leader while it waited for a snapshot, which that leader never sent. | The excuse ends with the second failed try. |
| A handover's timeout was longer than the followers' patience, beyond 100 ms. | It is shorter, and a distant successor is refused. |
| A follower that was behind waited 40 ms in each window for bundles that had long been evicted, and never caught up. | It does not wait for the bundles of frames that were committed long ago. |
| A leader's repairs were lost, so each compact frame cost a timeout. It crawled, and passed for overloaded. | After repeated resends, frames go whole for a while. |
| Two replicas archived one state with its rows in different orders, and a restore called it edited. | The archived rows are sorted. |
| A proxy timed out every write, and never learned better: each timeout replaced the one whose late result it was watching for. | It keeps watching the first, and starts from the path's measured time. |
| A relay went back to a flapping leader each time, and lost the writes in flight. | It stays with a follower. |
| A client stayed on a node that the leader could not hear, or shunned one whose clock had leapt. | The first names no leader, and the second ignores that write's time. |

## Wrong guesses

- **Forgiving a leader the moment that it recovers.** It was meant to spare the election that follows a freeze of half a second. But followers
  that lose writes at different moments then never agree, and two seeds broke promise 5. Forgiving only the first spell failed too. And no rule can
  recall a pre-vote that is on its way. So the check was wrong to call a leader sound from the instant that its fault ended. It now allows 1.5 s
  after a fault of the leader's own, and watches for that much longer.
- **Letting a client use the leader after two seconds without progress.** Under overload all did, the leader then had to send every
  byte four times, and 22 of 40 seeds of `overload` had an election. Without it none has.
- **Keeping a client on its node during an election.** The nodes that still name a leader then are the slowest, so it seemed wise to wait
  before moving to one. In 4,000 distant plans the resumptions over 4 s rose from 77 to 121.
- **Sparing a new client ID from expiry.** With room for four IDs and more clients than that, a distant client's ID expired before each first use.
  But the exemption let a flood of IDs pass the limit, which two tests rightly forbid. A real log has room for a million, so distant plans now have 16.
