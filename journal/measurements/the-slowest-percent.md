# Where the slowest 1% of appends wait

2027-01-08

Waits are p50 / p99 in ms, of harrowgate.toml at its full rate. Each figure is one run unless it says otherwise.

## The method

A throwaway build logged every sixteenth append, every flush, every round of a stage that took over 2 ms, and every collection (`GODEBUG=gctrace=1`), on one clock.
For each kind of event it gave the share of the slowest 1% that overlapped one, beside the share of all spans of that length that did. `/proc/PID/task/*/schedstat` gave the waits for a core.

## Collections

On 24 shared Xeon cores with the data on tmpfs, 85% and 63% of the slowest appends overlapped a collection at the leader, against 2% by chance. One took 15 to 21 ms, every 1.5 s.
Half of its marking was the stacks of 4,000 goroutines that only waited for a poller to give their connection back. A polled connection now has no goroutine: the poller starts one when it is needed.
A leader's collection then took 4 to 12 ms in quiet runs, and its marking about 25 ms of processor in place of 60. With that and [fewer messages to readers](../decisions/reads/fanout-stage.md#later-holding-a-read-before-its-message),
those cores gave 3.0 / 7.9 and 3.5 / 14, and 3.9 / 11 on a real disk. The replicas took 10 cores and the generator 7. The two changes were not timed apart: the second alone had p99s of 5.3 to 12.4.

## Waits for a core

**On the 32-core EPYC machine, where the target is set, it is missed.** The same work takes 25 cores there. The code before collapsed in a run of 10 s, and with those changes it had 12 / 59.
The slowest appends overlapped no kind of event much more than chance. On average 40 threads were waiting for a core, while about six cores were idle.

A trace of the scheduler (`perf record -e sched:sched_switch -e sched:sched_waking`) on the Xeon showed how. Over 60% of wake-ups were queued behind another of our threads while, on average, seven
cores ran none, and only a tenth moved. So the cores act as separate queues, each about 75% full, and an append passes through a dozen. I infer that the cause is Linux's `SIS_UTIL`, which shortens its search for
an idle core as the machine fills. With every thread under `chrt -r 1`, which always finds one, the Xeon had **1.9 / 3.1** against 3.0 / 7.9, and a delivery p99 of 10.7. That is the roofline of this design.
It is no default: it needs privilege, and can starve the kernel's own workers.

The work, in Xeon cores. The profile is flat: no function of ours has over 2.5%, and copying has 7% of a follower.

| | cores | the largest parts |
| --- | --- | --- |
| generator | 6.8 | sockets 33%, unpacking and auditing entries 15%, submitting 14% |
| leader | 3.3 | pollers 58%, of which sockets are over half |
| four followers | 6.7 | sending to readers 40%, fan-out 13%, the archive 7%, Go's scheduler 7% |

### What was tried on the EPYC, in separate runs

| | | stolen cores |
| --- | --- | --- |
| nothing | 12 / 59 | 1.0 |
| slices of 0.2 ms for every thread | 12 / 50 | 0.2 |
| six threads for the producers, not fifteen | 15 / 193 | 0.5 |
| that, and three pollers, not six | 18 / 134 | 0.9 |
| pollers locked to their threads | 21 / 126 | 3.2 |
| huge pages in the generator | fell behind | 7.7 |
| data on tmpfs; `--tls` | both had a backlog of seconds | 0.5; 0 |

### What was tried on the Xeon, in turn within one run

Each setting had three spells of 1.5 s. Every row below the second includes the second.

| | append p99 | delivery p99 | |
| --- | --- | --- | --- |
| nothing | 8, 6, 7 | 15, 13, 14 | |
| short slices, but long ones for the threads that serve readers | 8, 5, 6 | 17, 13, 13 | kept |
| the turn at nice -8 | 5, 5, 4 | 13, 13, 11 | kept, while it is busy and where that is allowed |
| reads held for 20 ms, not 8 | 5, 4, 5 | 23, 22, 23 | kept, only while the stage waits for a core longer than it runs |
| pollers' rounds 0.6 ms longer, and readers' 1.6 | 7, 6, 7 | 15, 14, 14 | |
| the generator on cores of its own | 7, 6, 6 | 16, 13, 13 | |

The same contest on the EPYC was void, since the host took many of its cores. One pair of separate runs there had medians of 12 to 19 ms a second with the three that were kept, until two seconds
of 220 and 430 (p99 3 s, 4 cores stolen), and of 23 to 84 without (p99 500, 2 stolen). **So their gain there is not shown.**

Pollers also prefetch a connection's scattered memory before they serve it. That too was not shown to gain: the runs that were to tell were the void ones.

## The whole minute

Three runs each of `a84026cb` and `b92e020b`, in turn on a quiet EPYC with the archive on tmpfs, **all fell behind**. Their append p99s were 44, 42 and 31 s, and 16, 24 and 26 s. The rates overlap:
129,000 to 143,000 a second, and 135,000 to 142,000. `a84026cb` had once held for the minute on another such VM, at 18 / 100.

This was not a wait for cores: 22 were in use, and the leader's turn was 50% busy (3.4 to 3.7 µs an append, from 5.0 to 5.8). Writes of the log had a p99 of 128 to 181 ms, so I infer the disk. The floor ran
for only 8 s, and so does not show whether that disk can hold the logs for a minute. In the last run some client paused for 8 s, which was not traced.

## TLS, short jobs and large entries

TLS connections already had the pollers, bundles and fan-out. On the Xeon `--tls` costs 2 to 3 more cores, and in one run carried the load at 5.8 / 18.5. On the EPYC it saved 142,000 a second and fell behind,
with the generator up to 0.8 s late.

A busier Xeon showed a storm of dials. Clients that find a node late try others, each try is a handshake, and the handshakes make every node late: 5,000 connections became 19,800.
Part of that was my own doing. The generator had begun to touch its memory after connecting, which stalled every client just before the start. **The EPYC's runs of `--tls` and of the kept settings had that fault.**
These are without it, on a machine so crowded that only the connections mean much:

| | connections after 4 s | append |
| --- | --- | --- |
| nothing more | 16,700; 17,400 | 24 / 206; 18 / 102 |
| readers spread their dials over 700 ms | 16,700 | cut short |
| an eighth, or a quarter, of a process's cores for its handshakes | 9,200; 9,900 | 42 / 175; 54 / 258 |
| both | 9,800 | 179 / 3,074 |

Neither was kept, so **the storm remains.** The second is the commit "Bound the cores that a process's TLS handshakes take". With it short-jobs.toml had a p99 of 457. It deserves a quiet machine.

short-jobs.toml had 1.8 / 5.5, and 2.9 / 13 with `--tls`. documents.toml had 1.6 / 4.4. Those are 2 or 3 s on the Xeon with tmpfs, and their profiles showed nothing to mend.

## Wrong guesses

- **That the six missing cores were soft interrupts.** This kernel charges those to the threads.
- **That long slices for readers took the p99 from 20 to 9** at 1.4 times the rate. Repeats of the same build collapsed: other work on the machine had decided both. Only settings that take turns within a run can be compared there.
  The same goes for pinning each poller to a core, and for never letting a busy one sleep in `epoll`, which had 20 against 20.
- **That the generator's memory was ready.** A second collection let the runtime give it all back, and it took 8,000 page faults a second. It now takes 100.

Not tried: reusing frames, which are 60% of a leader's garbage; sparing readers' acknowledgements, which are 7% of the generator.
