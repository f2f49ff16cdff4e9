# A round of small gains, and the hand-offs that cost nothing

**Current.** Of two dozen changes, each timed alone, six were kept. Within one run they add up to about 0.8 ms of the median and 2 of the p99. **[Separate audited runs](beside-release-0-2-0.md) later showed about half a millisecond of the median, and a worse p99 with TLS. Most goals are still missed.** No design with far fewer hand-offs was found.

2027-01-10. It follows [the rest of the wait](the-rest-of-the-wait.md). Waits are p50 / p99 in ms. Five replicas and the load shared a 32-vCPU EPYC VM, with the data on tmpfs and `--sync-ms 2`.

## As landed

Audited runs of 15 s in turn, on memory that had been touched. Before is `97fec881`. The floor had 4.4 / 5.4 and 4.4 / 5.5. The host's share decides more than the code does.

| | append | withheld | replicas' cores | generator's |
| --- | --- | --- | --- | --- |
| before | 10.7 / 22.8; 7.4 / 13.8; 10.4 / 21.4 | 3.3; 0.1; 2.9 | 13.2; 14.2; 13.4 | 10.0; 10.5; 10.2 |
| after | 9.0 / 20.8; 8.8 / 17.8; 7.2 / 13.5 | 2.0; 2.5; 0.6 | 13.8; 13.7; 14.0 | 10.1; 9.9; 10.1 |

**One minute on a fresh VM had 8.2 / 22.4 on 15.5 cores, with 0.2 withheld.** The old code was not run beside it. On other hosts 0.2.0 had 6.7 / 11.2 and 6.9 / 11.6, on 14.2 cores. So it may be the host, the other changes since 0.2.0, or these: they were timed well only on touched memory.

The other loads followed on that VM, and are in [performance.md](../../docs/performance.md#other-loads). 0.2.0's, on other hosts, were 3.7 / 6.0 for a lone client, 8.9 / 15.2 with a follower down, 9.4 / 22.5 with TLS, 10.2 / 23.9 with Kafka, 10.9 / 80 in bursts and 13 / 31 for positions.
**TLS, at 18.6 / 50, and Kafka, at 12.6 / 53, were far worse,** with 1.2 and 0.6 cores withheld. A quiet failover run of 0.2.0 paused producers for 54, 121, 620, 643 and 119 ms.

## The method

Each change is smaller than the difference between two runs. So [a throwaway build](a-round-of-small-gains.patch) read its settings from shared memory, a random half of them applied in each spell of 0.4 s, and a regression
over 170 spells gave each one's effect. **Those runs have no audit.** An effect under two standard errors is noise.

**A fresh VM pays for the first touch of each page.** The archive grows by 150 MB a second in tmpfs, and its copying took 0.66 cores on memory that the VM had never used, against 0.11 on memory that it had.
The first two contests ran on fresh VMs, lost 1.8 cores to the host, and had standard errors of 0.3 to 0.4 ms. The next two first filled 40 GB of tmpfs and emptied it, lost 0.5, and had 0.08. But they were other hosts too, and the runs above lost up to 3.3 cores on touched memory.

## Each change alone

At Harrowgate's load. The first contest's median spell had 7.05 / 11.6 on 14.1 cores. The second, on a slower host and with the first two changes always on, had 7.7 / 13.2 on 14.2.

| | p50 | p99 | replicas' cores | |
| --- | --- | --- | --- | --- |
| *one standard error* | 0.08 | 0.27 | 0.03 | |
| a follower's news that committed frames are durable rides on its next acknowledgement | **-0.17** | **-0.64** | -0.05 | kept |
| the paced turn reads its peers' control lanes itself, and their arrivals wake nobody | -0.10 | -0.30 | **-0.24** | kept |
| the paced turn never sleeps | **-0.42** | -0.40 | **+0.34** | kept, where Go has 16 processors |
| the archive's calls are patient, and patient jobs keep to half of the cores | -0.10 | **-0.69** | +0.03 | kept |
| those calls are patient, on any core | +0.13 | -0.22 | +0.07 | |
| eight flushes in flight, not four | +0.16 | **+0.68** | -0.01 | |
| a commit wakes the pollers from their naps, by a futex | +0.13 | +0.26 | +0.04 | |
| that, and they are woken 250 µs before each frame is sealed, and otherwise nap | **+0.34** | +0.11 | -0.06 | |
| a thread for each data link, woken by a futex and not through Go's scheduler | -0.01 | +0.29 | +0.07 | A frame arrived 0.09 sooner. |
| the turn posts answers to the pollers, with no courier | -0.01 | -0.23 | -0.05 | Replies gain 0.16, and replication loses 0.13. |
| two writes to the anchor in flight, not eight | 0 | -0.03 | **-0.13** | It would change the commit rule. |
| the end of an anchor's write for a committed frame brings no turn | +0.16 | +0.41 | -0.01 | |
| whoever brings an event runs two turns | +0.04 | -0.42 | -0.07 | |
| followers have 8 of Go's processors, not 16 | **+0.18** | +0.19 | **-0.24** | |
| the turn drafts every frame itself | -0.14 | -0.30 | +0.01 | |
| frames 0.5 ms apart, not 0.7 | +0.05 | +0.11 | **+0.18** | |
| pollers' rounds of 250 µs, not 400 | -0.04 | +0.14 | +0.04 | |
| the fan-out's and readers' rounds of 2 ms, not 1 | -0.15 | +0.26 | -0.04 | |
| reads held for 19 ms, not 16 | +0.05 | +0.22 | -0.04 | Deliveries take 2.5 more. |
| readers delay TCP's acknowledgements | +0.01 | +0.43 | +0.03 | The generator saves 0.06. |
| the leader has eight cores to itself | -0.02 | -0.32 | +0.02 | |
| a follower applies when an anchor's write ends, and takes no turn for that | +0.44 | +1.6 | **-0.13** | On a fresh VM: errors of 0.3, 0.9 and 0.06. A fifth fewer turns. |

The turn that never sleeps was timed with turns 20 µs apart. As landed it spins for the rest of its 125 µs, because empty turns would count as work, both in the metrics and in the leader's measure of its own effort.

These need a build each, so they had two runs of 4 s in turn. Only the cores can be told apart.

| | append | replicas' cores | generator's |
| --- | --- | --- | --- |
| neither | 9.2 / 20; 8.3 / 15.7 | 14.5; 14.6 | 10.9; 10.8 |
| built with a profile (`cmd/tideline/default.pgo`) | 8.2 / 15.2; 7.8 / 15.0 | 14.3; 14.3 | 10.6; 10.7 |
| that, with the generator's heap in huge pages | 7.8 / 15.7; 8.4 / 15.0 | 14.4; 14.4 | 10.3; 10.4 |

A write to a client also no longer makes its coder as garbage, which was 7% of a replica's objects. That was not timed.

## The roofline

By `perf`, in cores, before these changes and on a fresh VM.

| | leader | four followers | generator |
| --- | --- | --- | --- |
| the kernel's TCP, for clients | 1.9 | 2.1 | 3.6 |
| doors, pollers and the fan-out; the client and its audit | 1.6 | 2.0 | 5.7 |
| turns, and the leader's helper | 0.4 | 1.1 | |
| peers' sockets, and the disk | 0.7 | 1.1 | |
| the archive | | 1.3 | |
| Go's scheduler, allocation and collection | 0.5 | 1.3 | 0.4 |
| **all, with the rest** | **5.3** | **9.1** | **10.2** |
| the floor | 3.2 | 3.2 | 4.1 |

**For 12.5 cores** the floor's 6.4 leave 6.1 for all that a real log does, and that takes 7.5. No item that could go is over 0.3.

**For a median of 6,** the floor's 4.2 leave 1.8. A thread that an append needs waits 0.1 ms for a core at each waking, and 0.18 on a busy host, by `schedstat`. An append passes twelve, and at four of them it waits for the slowest of four followers.
The generator's own rounds add 0.8. Only the wakings that were removed outright gained anything. To wake a thread in a quicker way did not, since the wait is the kernel's and the host's, and not Go's.

**The p99.** Of the appends over 10.5 ms, 64% ended while a follower was archiving, which is 42% of the time. 24% ended beside a collection, which is 10% of the time. Checkpoints, scrubs and new segments had their share and no more.

| row | its roofline | attempts |
| --- | --- | --- |
| a lone append | The sync, and six wakings of 0.06 to 0.25. **The delay itself takes 2.3 ms, and the slowest of five more,** since Go's timers round up to a millisecond. The floor's takes 2.06. | With a delay that blocks its thread, as a disk does, the median went from 3.58 to **3.25**. That changes the measure, so it was left alone. The changes above are for heavy loads, but for the profile. |
| one follower down | One more sync, which takes 2.3 and a waking. So the goal of 3 ms more leaves 0.5 for the three followers' added readers. | The changes above, of which the first cannot help here. Two writes to the anchor in flight, and a quiet end to them, were for this cost, and gained nothing with all five up. |
| TLS | AES takes 1.5 cores on a machine that has none to spare, and each core costs about 1 ms there. Go's TLS also reads a frame 16 KiB at a time, and the leader encrypts it four times. | Link threads, woken pollers and deferred applying beside the first two changes had 10.5 / 25, against 8.3 / 18 without TLS. The changes above. |
| Kafka | Its door takes 0.6 more cores at the leader, and producers' rows 0.7 at the followers. | The same set had 10.6 / 30. The changes above. |
| 450,000 a second, bursts and positions | 27 of the 32 vCPUs are busy, and of a mean of 19 ms, 9 are in the clients and their sockets. | Below. |

## The ceiling

Producers alone, offering 450,000 a second. All of these carried that. The contest had 63 spells, with a median of 22.7 / 54 and standard errors of 0.9 / 1.9.

| | p50 | p99 | replication |
| --- | --- | --- | --- |
| eight flushes in flight | -0.7 | -1.0 | **-0.7** |
| the first change above; the second | -0.8; -0.8 | -0.2; -1.1 | -0.4; -0.4 |
| no courier | -1.1 | -1.6 | -0.1 |
| a thread for each data link | +0.8 | +0.6 | -0.4 |
| pollers' rounds of 1.2 ms | +1.6 | +2.7 | +0.3 |

On another host, four flushes had 17.1 / 50 and twelve 16.6 / 44, in two spells each. **So the flushes were not what had held it to 395,000.** With 8, 12 and 16 pollers, single runs had 26 / 68, 36 / 81 and 80 / 2,190. So pollers that start under need were not built.

## Wrong guesses

- **That four flushes were too few,** since 3.6 are in flight on average. With more, late frames no longer share a write.
- **That rounds which follow the frames would beat rounds on a timer.** On paper it saves 0.4 ms. Two noisy contests agreed, and the quiet one did not.
- **That a follower's turns were its cost.** A tenth or a fifth fewer saved at most 0.13 cores.
- **That the archive already yielded.** Its job did. But the timeout ran each call on a new goroutine, so the copying had the priority of appends.
- **That cost follows the number of deliveries.** Holds of 19 ms should send a ninth fewer, and saved nothing. I did not count them, and do not know why.

Not tried: reusing frames (0.1 cores are in their allocation), one checksum for four copies (0.07), and io_uring, since entering the kernel is not what its TCP costs.
