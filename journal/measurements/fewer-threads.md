# Fewer threads, fewer frames, and what else the floor does not do

2027-01-08

Waits are p50 / p99 in ms, of harrowgate.toml with all data on tmpfs. The EPYC is a 32-core Milan VM whose host withheld one or two cores. The Xeon is 24 cores of a crowded VM.

**The problem.** On the EPYC the replicas took 15.5 cores against the floor's 7.8, and the generator 10.9, so every hop of an append waited for a core.

**The result.** Before frames were spaced out, single runs there took 14.3 and 10.5. The Xeon's replicas went from 10.1 to 10.6 cores to between 8.3 and 9.3. So **the targets for cores and waits are still missed.** Memory now stays under 1 GiB through failovers.

## Beside the floor

By `perf` on the Xeon before these changes, in cores. Its sampling of single processes makes each switch of threads look dearer than it is.

| the replicas | | the floor does |
| --- | --- | --- |
| socket calls for appends | 1.2 | the same |
| sends to readers | 1.25 | fewer: one for each reader in 20 ms |
| peers' sockets, and the log's writes | 0.9 | the same |
| encoding and counting deliveries | 0.8 | nothing. It sends one buffer of filler, which is always in the cache. |
| the fan-out stage | 0.8 | a loop over its readers |
| decoding, checking and bundling appends, and making replies | 1.3 | two copies |
| turns | 1.5 | next to nothing |
| frames' checksums, fresh memory, and copies for the disk | 0.55 | one copy |
| the archive | 0.5 | nothing |
| Go's scheduler and collector | 0.7 | nothing |
| the rest, which is mostly pollers' waits and lists | 1.3 | some |

So its system calls are nearly ours. The rest is work that a real log must do, and most of its time goes in waiting for memory.

## What was built

One profile before and one after, on the Xeon. Unchanged code took about a tenth less in the second, so take that from each gain.

| | before | after |
| --- | --- | --- |
| Encoding a reader's message asks for its batches 4 KiB ahead. | 0.50 | 0.30 |
| The fan-out reads a frame's rows and not its batches, and looks ahead among reads and sessions. | 0.81 | 0.63 |
| A message of one stream is counted once, and not for each batch. | 0.18 | 0.12 |
| The client unpacks records in place, with a shorter way to each varint. | 0.65 | 0.41 |

A large frame's memory is no longer cleared before it is read into, the streams of a frame are looked up together, and pollers ask for TLS's keys ahead. None of those was timed alone.

**Readers' pollers share threads** (`poll/carpool_linux.go`). A follower's eight were each 8% busy, and together woke 4,800 times a second. Those that serve only readers now ride on as few threads as their load needs, and leave at the first append.
To move connections between pollers would have done the same, but every door remembers its poller. To fill one poller before the next would have left a few heavy clients on one thread.
It saves 0.3 cores on the Xeon, and **nothing that could be measured on the EPYC.**

## A factorial contest

Separate runs differ by more than any of these changes. Settings that take turns each get too few spells. So in each spell of 0.45 s a random half of all the changes applied, and a regression gave each one's effect
(`183a02f1`). This is one run of 121 spells on the EPYC, whose median spell had 5.5 / 13 and a delivery p99 of 39, on 15.0 and 10.8 cores.

| | append p99 | delivery p99 | replicas' cores | generator's | |
| --- | --- | --- | --- | --- | --- |
| *one standard error* | 5% | 3% | 0.05 | 0.03 | |
| frames at least 0.7 ms apart, as the floor's batches are | -5% | -2% | **-0.38** | +0.10 | kept, while 64 KiB are in flight; -0.27 and -12% on the Xeon |
| turns 0.5 ms apart, not 0.25 | -6% | -5% | **-0.21** | +0.08 | the same saving, but it delays acknowledgements too |
| the generator's rounds of 0.5 ms, not 0.2 | -7% | 0 | +0.03 | **-0.15** | kept, as 0.4; the same on the Xeon |
| reads held for 8 ms, and never longer | **+18%** | +3% | **+0.34** | **+0.39** | |
| readers' threads at nice 10, not 3 | -7% | **+44%** | **+0.31** | **+0.24** | |
| not confined to half of the cores | -3% | -5% | +0.10 | +0.07 | |
| a thread for each of their pollers | +1% | +2% | 0 | +0.02 | |
| they nap at a quarter of the load, and are not woken | +10% | +3% | +0.10 | +0.08 | |
| they delay TCP's acknowledgements | +2% | -1% | +0.01 | +0.04 | |
| the leader's pollers' rounds of 0.7 ms, not 0.4 | +1% | +3% | -0.07 | 0 | |
| whoever brings an event runs two turns | +2% | +2% | +0.03 | -0.01 | |
| the turn writes no frame to a socket itself | 0 | -2% | -0.01 | -0.04 | |
| it hands over 64 answers without the courier, not 16 | -6% | -1% | -0.02 | +0.03 | |
| timers' slack of 1 µs, as the floor has | +4% | **+10%** | **+0.21** | **+0.14** | |
| the generator does not ask for a producer's memory ahead | **-13%** | -5% | -0.08 | +0.06 | so that was removed |

A run with the logs on that VM's disk had 13 / 78 while the host withheld three cores, and settled nothing.

So only fewer frames and fewer messages pay. Longer holds would save more, but deliveries already miss their target, and [an independent review](../reviews/changed-tests.md) found the last such change too loose.

## What the slowest 1% wait for when cores are not short

Go's tracer ran on all five replicas for 5 s of a Xeon run that had 2.6 / 7.8. Most tenths of a second had a p99 of 4 to 8, so no rare event sets it.

- **Not assists.** They took 3 ms in all at the leader. Nor the archive: the leader did next to nothing for it.
- **Hand-overs.** A leader's links and disk jobs start 0.1 / 0.55 ms after they are readied, and a follower's loop 0.05 / 0.9. An append passes about a dozen.
- **Collections,** every 1.8 s. Marking takes 10 to 22 ms, which is 1% of the time, and each of its two stops of the world up to 1.8 ms. The pollers' longest waits for a processor, of 3.5 ms, were at those.
- **Locks.** Pollers waited for one 30 times a second, 0.3 / 3.6 ms. I infer that its holder had lost its core.

Frames are four fifths of the leader's garbage. They are still not reused: peers' queues, the cache, disk jobs, the fan-out and sessions all point into them, and one early reuse would deliver wrong bytes.

## Memory

After failovers 450 to 670 MiB were live, against 250 in a steady run: frames, bundles, and the buffers of connections that were not being read. The heap could always grow by half of that, and a replica peaked at 1,136 MiB.
Beyond 900 MiB it now grows by only a quarter. The same run then peaked at 968, and overload.toml at 949. flood.toml, at 587,000 a second, still took **1,140.** Those are single runs on the Xeon.

## Handshakes on starved cores

The rationing of TLS's handshakes was suspected of pauses of 5 to 9 s after faults. This is failover.toml for 45 s at 6,000 appends a second, with its 5,000 clients and five replicas on four cores.

| | producers' pause after a kill; a freeze; a cut, in s |
| --- | --- |
| no TLS | 0.4; 1.5; 1.8 |
| rationed, twice | 3.1; 5.1; 9.3 and 6.0; 8.7; 16 |
| not rationed, twice | Readers had still not reconnected when they timed out after the run. |

**So rationing is not the cause, and it is what lets such a cluster recover at all.** Handshakes then took over a third of the four cores, and half of that was the exchange of keys, which resuming a session would not save.
I infer that they keep the nodes late enough for clients to hang up and dial again. That guess was wrong, and the storm has [another cause](../bugs/overload/K42-a-storm-of-dials.md).

## Wrong guesses

- **That wake-ups were the EPYC's largest cost.** Profiles said so. But four changes that were each to remove thousands a second saved next to nothing there.
- **That the tail is readers taking appends' cores.** With a fifth of their weight, it fell by 7%.
- **That BBR's pacing delays loopback.** Reno had 5.2 / 19 against 4.5 / 18, in turn on the Xeon.
