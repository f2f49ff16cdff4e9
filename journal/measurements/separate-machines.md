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
Leaving the rows and names out of the reference would make that about 86%. It has [since been built](../decisions/reads/zones.md#where-the-bytes-went), and a follower takes in about 1,205.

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
  I first blamed edges that changed relay in herds. Mending that gained nothing. The shelf now holds 5 s, within three caches' worth, and an edge takes 340 to 590 MiB where it took 180. The third set tests it.
- The readers of everything probably lack room on their own machines, which took in 240 MB/s. The third set traces it.
- CUBIC in place of BBR was no better: 42 / 99 against 29 / 74 for producers alone, with more cores stolen. The floor had 22 / 95.

## The whole minute, with the longer shelf

**It does not hold: in each of three runs some readers were seconds late.** The third set ran ad70a6eb for 60 s, with 2 relays, 5 gateways and 7 edges. Every machine's traffic, cores and busiest sockets were sampled each 5 s.
The floor ran for 20 s after each run, on the same machines. Waits are in ms.

| run | audit | append p50 / p99 | delivery p99: of one stream; of everything | the floor after it |
| --- | --- | --- | --- | --- |
| 1 | **cut short** | kept up | under a second for about 35 s, then up to **22,500** in the last second | 20.7 / 1,280, with 5 of its 14 taking appends |
| 2 | passed | 24.9 / 126 | 510; **4,920** | 19.0 / 144 |
| 3 | **cut short** | **3,600** in the tenth second, and caught up by the 18th | 6,600 in the second second, and **50,300** in the 58th | 15.5 / 757 |

The audit of 9.7 million entries takes 100 s or more here, and my time limits of 200 and 250 s ended two of them at about nine tenths. So runs 1 and 3 prove nothing about safety, and their figures are single seconds' p99s from the progress lines, for both kinds of reader together.
In both, some readers had still not caught up when the bench stopped waiting for them.

- **Run 2: the reader's own machine.** Only one of the two readers of everything lagged. Its host withheld 2.7 to 3.8 cores, and it took in 198 to 209 MB/s where it needed 242. Once that eased it took 319, and had caught up by the 25th second.
  It was 2.1 to 2.3 cores busy, and its receive window held senders back at most 4% of the time. The same sources had round trips of 14 to 66 ms to it and 2 to 11 to the other reader. So the queue was in its link, a tunnel that runs on those cores.
  The floor's two such machines took in only 109 to 193 MB/s of about 200.
- **Run 1: a source.** One relay's host withheld 3 cores, and what it sent fell from 294 to 89 MB/s. Two edges then went from 42 and 49 MB/s in to 107 and 145, more than they sent.
  I infer that their readers fell off the shelf and again cost a copy each. **Five seconds put that collapse off, and do not remove it.**
- **Run 3: the sources, from the start.** Both relays and two followers had 2 to 3.4 cores withheld. The four followers installed 28 snapshots and the relays 26, and filling in raised their intake from 190 to between 250 and 310 MB/s.
  That probably fed itself. Later the relays sent 410 MB/s each, but the edges took in about as much as they sent or more, and readers did not catch up.

### Another layout

One run had 4 relays and 7 gateways, on four more machines. Three parts of the bench ran on each small load machine, so that a reader of everything shared its link with 1/44 of the other readers instead of 1/16.
It passed its audit. No run has either change alone, and the floor ran only before it.

| append p50 / p99 | delivery p99 of everything | of one stream |
| --- | --- | --- |
| 28.2 / 98 | 206, and 344 at worst | **3.4 million deliveries, about 7%, had not come when the bench stopped waiting**; others took 57 s |

The readers of everything kept up, with 180 MB/s into each of their machines. Those of one stream were 3 s late from the start, when two edges had about 3 cores withheld, and some edges came to take in as much as they sent.
No relay sent over 240 MB/s, so more relays do not mend that. The report gave "never" as their median too, which 7% cannot explain: it probably weighs every missing delivery against a sample of the rest.

What is left to build is for an edge's late readers of a stream to share one read from the relay.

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

## With convoys

The question for a fourth set: now that [late readers share](../decisions/reads/edges.md#late-readers), is every reader level for the whole minute while hosts withhold cores? One machine has no full links, and the model has no such stalls.
The same machines, named as three zones and with one more as a standby, are to answer [the zones' questions](../decisions/reads/zones.md#what-only-real-machines-can-answer) again.

**Convoys alone did not do it.** The fourth set had 3 relays, 6 gateways and 12 edges, and was poor: hosts withheld up to 4 of a node's 8 cores, and the floor had about 24 / 320. All three runs collapsed, and ended when retention overtook a reader.
Before the second I had swapped out the worst machines, and others became as bad.

| run | what it showed |
| --- | --- |
| 1 | Two followers and two relays took a snapshot every second or two, and appends were 20 s late. |
| 2 | A relay took in 190 MB/s and had to send about as much. Two of three could not, and readers were 35 s late. So [edges were pooled](../decisions/reads/edges.md#one-edge-for-each-stream), and stripes kept off the relays. |
| 3 | One starved relay lost the tail. Within 15 s so had both sound ones and a follower, and readers got next to nothing. |

I infer that **gaps spread by being filled.** Filling may take 650 MB/s. A follower slowed its own when its tail came late, but a relay did not, and nobody slowed what it served to others. Both now do.
Edges also moved about 50 times each, probably to relays that had just skipped what they needed. They now avoid a source that is behind, and ask again before they refuse their readers.
To refuse a fetch when strained broke the simulator's check that a no means busy or lacking, so it is delayed instead.
The model did not reproduce this collapse with a slowed relay and follower, so **these last changes have no measured gain and no test of their own.**

### The fifth set

It had 4 relays, 7 gateways, 12 edges of four cores, and 15 load machines, and ran the code that became 483de0f4. The 8-core machines that did best in a short test of their processors were the voters and relays.
**It was a far better set, and in the three runs whose logs I counted no node lost the tail. So it does not show that the fourth set's collapse is mended.** Waits are in ms.

| run | audit | append p50 / p99 | delivery p99: of one stream; of everything | worst delivery | the floor, for 15 s before it |
| --- | --- | --- | --- | --- | --- |
| 1, 2 | impossible: I had retained too little | kept up | under 540 in each second that I sampled | | 12.5 / 30, between them |
| 3 | I cut it short | kept up | the same, but **1,900** for a reader of everything whose host withheld 3 cores | | |
| 4 | passed | 25.5 / 68 | 111; 769 | 938 | 10.6 / 32 |
| 5 | passed | 18.1 / 60 | 187; 177 | 1,370 | 12.2 / 34 |
| 6 | passed | 16.1 / 46 | 97; 83 | 470 | 11.3 / 33 |

After run 4 that reader was moved to another machine. In each of the floor's runs a reader of everything fell behind.
Appends had 1.4 to 2.4 times the floor's median and 1.4 to 2.1 times its p99, so **only run 6 was within 1.5 times both.** An audit reads nine copies through one link, and takes four minutes.
