# Separate machines, before gateways

2027-01-04

These runs had eight relays and no gateways, and followed a warm-up of 3 s. [Why readers stayed behind](../decisions/reads/readers-that-keep-up.md) was found afterwards.

**harrowgate.toml** for 10 s at `6be7dde`, in turn with the floor. The floor's figures are the median of its ten load machines, and the
worst of them.

| | run 1 | run 2 | run 3 | target |
| --- | --- | --- | --- | --- |
| appends a second | all | all | all | all 150,000 |
| append p50 | 36 | **40** | 23 | 1.5 times the floor's |
| the floor's | 13 (18) | 11 (22) | 12 (19) | |
| append p99 | 154 | **168** | 100 | twice the floor's |
| the floor's | 33 (91) | 34 (67) | 37 (65) | |
| delivery p99, readers of one stream | 265 | **284** | 114 | the append's, and 50 more |
| delivery p99, the two readers of everything | **7,310** | 6,760 | 4,450 | the same |

So the median is 2 to 3.5 times the floor's, and the p99 3 to 5 times. **The readers of everything do not keep up at this rate.** Nor do the floor's.
`a6f969f` carried 58,000 a second on such machines. Single runs of earlier commits gave 17 and 45 on a better set of machines, and 73 and 234 on a worse one.

The network is the limit. Every node takes in 185 MB/s, and the followers and relays also send 190 to 400 MB/s, most of it to readers. A ping
between them then takes 7 to 16 ms, against 1 to 6 under the floor, whose relays take in only 40 MB/s. No replica used more than 2.1 cores or 870 MiB
in the first run. [The journal](../decisions/writes/ordering-by-reference.md) has the other designs that were tried.

Single runs on the same machines, at 100,000 a second:

| | append p50 | append p99 | delivery p99, one stream | readers of everything |
| --- | --- | --- | --- | --- |
| the native protocol | 19 | 43 | 69 | 209 |
| the Kafka door (target: twice the native p99) | 30 | **138** | 151 | 1,100 |

| the leader is | producers' pause | consumers' pause | afterwards, as one load machine saw it |
| --- | --- | --- | --- |
| frozen for 3 s | 1,110 | 1,750 | The append p99 stayed over 1 s for 5 s. Some relays needed snapshots, and **the readers of everything stayed about 8 s behind.** |
| killed | 400 | 457 | The append p99 was normal after 2 s. |

With one slow follower or relay, the append p99 was 1.1 to 3.3 times the healthy one, where the target is 1.5. That was one run at
90,000 a second, at `591e669` ([each fault](../decisions/writes/writers-choose-by-latency.md#measured)). A leader with 5% packet loss is not replaced ([audit](../reviews/audit-passes.md)).

With no relays, one earlier run carried 75,000 a second with the readers, at 45 and 358. The floor had about 30 and 950 there, and `a6f969f` carried
63,000. The highest rates, with and without relays, have not been searched for.
