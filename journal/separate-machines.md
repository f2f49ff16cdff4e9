# Harrowgate on separate machines, with bundles

2027-01-08

## The questions

On one machine every link is loopback, so no run there can say these things.

1. Do the leader's and the followers' links carry Harrowgate, and with how few relays? Is the wait within 1.5 times that of the floor, a program that moves the same bytes with no protocol?
2. What is the highest rate of 1 KB appends, and what stops it?
3. What does Apache Kafka do on the same machines?

The smallest set that answers them: five 8-core replicas, up to eight relays or gateways, and enough load machines to take in 1.3 GB/s.

A first set showed full links at the followers. A second is to say whether more relays, or edges, carry the whole load.

A third is to say whether the readers keep up for the whole 60 s now that edges keep five seconds, and what holds back the readers of everything: their own machines' links or cores, or their sources'.
It repeats the second, the smallest that carried the appends: 21 machines of 8 cores and 14 of 4, of which 16 make the load.

## The machines

Their traffic goes through tunnels in software. One machine moves about 400 MB/s in and out together, and hosts withheld up to 3 cores of 8, once 5. So the links are the limit: the leader's turn was never over half busy.
A gateway's profile is 38% system calls, and a follower's 42%.

A follower takes in 1,270 bytes for an append of 1,024, where the floor takes 1,024. About 1,190 are the bundle, and the rest is the leader's reference, which repeats the rows and names. **So on full links the best possible is 81% of the floor's rate.**
Leaving the rows and names out of the reference would make that about 86%. It was not built.

## Harrowgate

Single runs with fsync and no archive. Each with figures passed its audit. The floor's are the median of its load machines, and its readers of everything fell behind in every run. Waits are in ms.

| set | beside the five replicas | saved a second | append p50 / p99 | delivery p99: of one stream; of everything |
| --- | --- | --- | --- | --- |
| first | nothing | falls behind, as does the floor | | |
| | the floor, with 8 more | all | 26 / 80 | |
| | 3 relays, 5 gateways | **84,000** | | |
| | the same, offered 90,000 | all | 37 / 96 | 165; 4,870 |
| | 1 relay, 3 gateways, 4 edges, offered 90,000 | all | 40 / 129 | 872; 3,060 |
| second | the floor, with 14 more, for 8 s and for 60 | all | 13 / 95; **17.4 / 100** | |
| | 6 relays, 8 gateways | **92,000** | | |
| | 2 relays, 6 gateways, 6 edges, for 6 s | all | p99 about 45 | 5,790; 103 |
| | 2 relays, 5 gateways, 7 edges, for 6 s | all | 22 / 54 | 88; 852 |
| | the same for 60 s | all | **25.3 / 64** | **22,600;** 182 |
| | with steadier edges, for 60 s | all | **26.7 / 64** | **36,700;** 296 |
| | and with a longer shelf, for 20 s | all | 25.1 / 59 | 181; **6,090** |

So appends have 1.45 and 1.53 times the floor's median, and 0.64 of its p99. **No run of more than 6 s served both kinds of reader in time.**

- **Relays alone do not do it.** Each costs every gateway another copy. Once they lagged, readers left them for the followers, whose links every append needs.
- **Stripes use the followers again** when only edges had made readers spare them, since an edge takes no stripe. Before that, one relay sent 382 MB/s at 90,000 a second. No run has that change alone.
- **The shelf was too short.** It held one window. A reader that fell off it was served by the relay for itself alone, so six readers of a stream cost six copies, and the link never had room to catch up.
  I first blamed edges that changed relay in herds. Mending that gained nothing. The shelf now holds 5 s, within three caches' worth, and an edge takes 340 to 590 MiB where it took 180. That has had one run.
- The readers of everything probably lack room on their own machines, which took in 240 MB/s. That was not traced.
- CUBIC in place of BBR was no better: 42 / 99 against 29 / 74 for producers alone, with more cores stolen. The floor had 22 / 95.

## The highest rate

Producers alone, on the second set, for 4 or 5 s.

| offered | Tideline | the floor, with 14 gateways |
| --- | --- | --- |
| 230,000 | all, 19 / 50, with 10 gateways; one follower fell behind and took a snapshot | |
| 330,000 | saves 247,000, with 14 | all, 31 / 730 |
| 420,000 and 500,000 | | falls behind |

That is 70 to 75% of a rate that the floor barely held, where the aim was 90%.

## Apache Kafka

Five brokers on the replicas' machines, without fsync, with the settings of `compare/kafka`.

| | Kafka | Tideline, through the same protocol |
| --- | --- | --- |
| one partition, 40 producers, 60,000 a second, for 6 s after 12 | 708 / 1,297 | 10 / 44 |
| Harrowgate, for 15 s after 25 | about 67,000 a second, 32 s behind; stopped before its audit | not run |

Kafka had no machines beyond its five, so the second row does not compare with the runs above. On five alone Tideline falls behind too.
