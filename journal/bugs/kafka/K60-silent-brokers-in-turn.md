# K60: franz-go went round the silent hosts after a power cut

**Found by** the black-box check, in `power-default`: a producer with the advised settings paused for 5.1 s, of which 3.5 came after the election.

**Cause.** It was staged with 150 producers, two silent replicas and a silent relay. franz-go's log showed it. For metadata it asks each broker of its list in a shuffled order, then one seed, and shuffles again.
Each silent one costs 0.6 s, and the advised dialer shuns it for only 0.5. So up to seven silent visits can come in a row, or 4.2 s. The list was the one from before the power cut, since a
replica with no leader hung up on every request. And `tideline resume` first spends 1.4 s, mostly on giving the absent a second to answer.

**Fix.** While the cluster is in a wait that `resume` can end, a replica answers franz-go's metadata with "no leader", and lists only the replicas that wait (`broker/leaderless.go`). The client then has at most one silent seed in each round.
A run of silent visits can only have begun before the wait was declared, so it overlaps the command and no longer follows it.

| seconds from the command's start, 150 producers | median | worst |
| --- | --- | --- |
| before, one run | 2.0 | 3.7 |
| now, two runs | 1.5 | 2.5, 2.6 |

The staging did not itself pass 5 s. That takes six silent visits in a row, and its worst had four.

**Test.** `TestFranzGoForgetsTheAbsentBrokersWhileTheClusterWaits`.

**Cost.** In such a wait, franz-go's own metadata calls return `LEADER_NOT_AVAILABLE` for a topic, in place of a broken connection. With default settings it then asks every 5 s, without its three quick retries. Each refusal also costs the node a status.

**Rejected.**

- To answer so whenever there is no leader. A node that is cut off would hide the majority, and default franz-go would wait 5 s after each slow election.
- To answer so to every library. Others prefer brokers that have answered, and the error uses up their retries.
- To hold the request. That only makes the live brokers as slow as the silent ones.
- To shorten `resume`'s second. It is what notices that an absent voter is up after all.
- To advise a longer shunning. That changes the check's client, and not the system.

**What is left.** With `strict_recovery = false` no wait is declared, so nothing shortens the list. Between distant sites that is [a known issue](../overload/H7-distant-doors.md).
