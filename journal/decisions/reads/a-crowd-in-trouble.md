# A crowd in trouble: 100,000 readers on 500 machines

2027-01-08

[relay-tree.md](relay-tree.md#what-only-real-machines-can-answer) has the question. Only 500 machines could be had, so most edges shared one. There were five voters of four cores, and on two cores each
four gateways, 60 relays, 331 machines with two or three edges, and 100 load machines with one. The network is tunnels in software, which use those cores. A tunnel that has been idle for half a minute
must be opened again, and hosts withheld up to 1.3 of a machine's 2 cores. Every figure is of one run.

## What happened

The 995 relays, gateways and edges all had a place within 8 s. Then `test/tree/crowd.toml`, without its fault, **brought the whole cluster down.** At 1,500 appends a second it held, until every reader asked for the log's end at once.

- A reader whose relay was 300 ms late searched as it would among five replicas: a dial every 50 to 200 ms, soon at the voters. Those took up to 310,000 packets a second, and there were 15 elections in a minute.
  Each made every relay say that it had no leader, so every reader searched again. It ended only when the readers were stopped.
- A reader whose edge was late moved its read to the relay, which made that relay's other edges late.
- Edges changed relay several times a second. That was [the new bypass](relay-tree.md#past-a-silent-source), an hour old. Orphaned edges also called on the voters.

The simulator had passed this workload, because a dial costs nothing there.

## What was changed

Cells are the delivery p50, p99 and p99.9 in ms, and then the longest pause. No run had a fault. Every run with figures passed its audit.

| | 1,500 appends a second | 5,000 |
| --- | --- | --- |
| 100,000 readers, at first | a storm at the end | a storm from the start |
| dials rationed; replicas seldom called; reads go from edge to edge; one bypass in 10 s; half the pings | 13.5, 125, 11,600; 19 s | 40, 17,400, 27,000; 38 s |
| and a second ration for edges; any edge that answers late is taken; the source serves meanwhile | **15, 52, 265; 2.6 s** | 42, **21,400,** 32,100; 45 s |
| 3,000 readers, with those two | 15, 63, 184; 0.2 s, and 14, 37, 55; 0.08 s | not run, and 19, 51, 110; 0.2 s |

The changes in each row were not measured apart, since a minute of those machines is 17 core-hours. The last three runs lacked the 15 edges that were destroyed below.
In virtual time, a reader of a dead cluster now makes 44 dials in a minute, two of them to replicas (`TestACrowdInTroubleDialsLittleAndSparesTheReplicas`). One ration made it 19, and starved readers.
That test's bound had been raised from 24 to 45 to fit, and is 24 again. The ration for sources now doubles until it meets its lasting rate, and a reader whose source is down calls on only three of its edges. One whose source answers is not held back, so none starves.
Stopping at three edges alone gave 29, the longer doubling 24.1, and forgiving a doubling every 6 s in place of 5 the rest. That also showed a fault: a slow search went round the same three dead relays for ever.

At 5,000 a second, a million deliveries a second arrive and the voters hold no election. In the run that was looked into, 90 load machines had a p99 of 46 to 192 ms, one had 589, and nine were 8 to 14 s behind.
The one that was sampled had 85% of its cores used or stolen, so those nine were probably saturated. That was not shown, nor whether their readers' dials kept them so.

The price: if every relay of 1,000 nodes is down, a reader can take a minute to turn to the replicas.

## Faults

100,000 readers at 1,500 a second, in one run of 95 s: 31.5 million deliveries, a p99 of 77 ms, no election, and the audit passed. It reads the copies of the voters and of the 16 relays at the top.
A tenth is 6 relays and 94 edges. Surviving relays were watched with `test/tree/watch`.

| | longest pause of a reader | of a writer | at a surviving relay |
| --- | --- | --- | --- |
| before any | | | 116 ms |
| a tenth freeze | 1.11 s | 111 ms | 137 |
| a tenth lose power, and return | 0.65 s | 158 | 143 |
| a tenth are cut off | 1.07 s | 167 | 145 |
| five machines, with 15 edges, are destroyed | see below | 128 | 173 |

One of 274 watched edges was silent for over 400 ms, for 456. When the machines were destroyed, the worst tenth of a second had a delivery p99 of 0.73 s.
But **some readers got the run's last entries 16 s late.** The benchmark's readers stop taking entries while they all ask for the end, so some of 100,000 simultaneous linearizable requests probably took that long. It was not traced.

## Many small clusters

237 clusters had three replicas on each of 395 machines, for 190 s, under `assay fleet`. Two machines were destroyed, 53 then lost power and their memory marks, and 107 were cut off from the rest. 966,652 appends were saved, and 22 million entries read.

234 histories passed, with no pause over 2.3 s in the shares that passed whole. Three failed, each of a cluster with one voter destroyed while others rebooted. That is the [strict wait](../recovery/strict-by-default.md), which the checker does not excuse.
Two resumed as the empty replacement started. A mistake in my script kept the other replacement from starting in time, so the third waited to the end, and its recorder could not read the log back. Two clusters that passed lack that replica's last read.
The third's check named three saved entries that no reader had seen. It resumed once the replacement ran, and all three were in its log. I then added a second recording and killed it early, which spoiled that history.
The five entries that its check named as lost were in the log too. So that cluster has no clean verdict.

## On machines with room

The question: were the 21 s at 5,000 appends a second the load machines' limit, or Tideline's? One machine has no cores for a million deliveries a second beside 1,000 nodes. The same cores as 255 machines of four can say:
the readers get twice as many, and no tunnel is closed for idleness in a cluster of that size.

One run of 20 s had five voters, four gateways, 60 relays two to a machine, 931 edges nine or ten to one, and 116 load machines. The voters, the gateways and 18 relays had machines of eight cores.
Its audit passed, with 30 million deliveries and 200,002 linearizable reads. Deliveries had a p50 of 20 ms, **a p99 of 96** and a worst of 688, and there was no election. The load machines' own p99s were 66 to 223 ms.

So Tideline carries a million deliveries a second to 100,000 readers. The machines and the code had both changed, so that the 21 s were the machines' is likely and not shown.
**The run of 3,000 readers on these machines, and the faults, were not made,** for lack of machine time. On the earlier set 3,000 had 51 ms.
