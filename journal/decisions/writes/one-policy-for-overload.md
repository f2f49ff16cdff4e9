# One policy for overload

**Current.** Package `strain` serves liveness, commits, live readers and the background in that order, by one measure. Needless elections are gone in the model's tests, and none was seen in floods of real processes. Long stalls of every replica still cause some. The targets for a flood's rate and its light writers are **not met** there.
Later entries are on [stalls](../consensus/stalls-that-all-share.md), [slow syncs](slow-syncs-cost-time.md) and [floods](floods-and-starved-machines.md).

2027-01-10.

## The problem

Floods, starved machines and slow disks each had remedies of their own, and each had a known outage. They were staged first, so that they repeat: `tideline bench` got the faults
`fewer_cores` and `no_archive`, producers got `timeout_s`, and a fault that slows every replica no longer excuses an election. The model has the same faults.

Five causes showed. Each is a measure that grows with the strain and is then believed, or work that nothing bounds.

| cause | how it showed, in the model unless it says otherwise |
| --- | --- |
| A leader decided 512 KiB in a turn, whatever that cost. And under 1 MiB in 0.6 s never counted as load. | At 1,000 µs an append, turns took 380 ms: 4 elections in 4 s. |
| The limits on a probe allowed for a majority's distance and disks, but not for its waits for a processor. | With 30% of every replica's time, 2 elections in 6 s. |
| The leader's window found slow syncs by trial, 10% for each round trip of 1.2 s. | Syncs of 300 ms left 2,000 appends a second. With timeouts of 3 s none was saved in time for 4 s. Real processes: 8,000 to 14,000 of 150,000. |
| A sync's measured time includes the disk's own queue, and the wait for a processor. | A flood on a disk of 100 MB/s grew the window to 32 MiB. And with followers short of cores, appends took 90 ms and nothing counted as a backlog. |
| The leader's queue was bounded by bytes alone. | It held 30 s of work, most of it given up by its senders and sent again by another proxy. |

## The policy, and what each part gains by itself

Each row is one seed of `internal/tools/perf/overload_test.go` or a like workload, with that part alone taken out, under the commit rule of four syncs.

| part | without | with |
| --- | --- | --- |
| A turn decides what takes 20 ms, and now 10. The limit starts at 16 KiB and doubles. A full thread with a backlog counts as load. | 4 elections at 1,000 µs | none, and none at 2,000 µs. With the limit alone there were still 4. |
| Each replica reports its *hiccup*: its second longest stall in 1.3 s, up to 100 ms. A probe is allowed six of a majority's, and a silence two. | 2 elections, a pause of 1.1 s | none, and 0.29 s |
| The window is widened at once to the last peak rate times two slow syncs. | 1,300 a second | 2,400, where the writers' buffers allow about 2,900 |
| In an overload a longer sync is believed only if the rate has halved. | light writers' p99 on a full disk: 300 ms before all this, and 480 with only the row above | 130 to 170 ms, for 8% of the rate |
| A crowd of readers is held for up to 80 ms, from a backlog of 20 ms, which the leader reports. | append p50 / p99: 69 / 125 ms | 15 / 105, and deliveries 119 in place of 143 |
| Uploads get 110% of the log's rate, and what commits bear. | append p99 after an outage: 166 ms | 26, against 13 during it |
| A follower that commits wait for gets a larger window. [More](../../bugs/overload/H7-catching-up-by-repairs.md). | 17 of 120 seeds miss promise 5 | none |
| Once a light write has waited 1.8 s, its user's backlogs are refused. | 33 of 60 seeds of `TestALightWriterIsServedDuringAnOverload` miss | 11, and none with the faster commit rule |

Three small changes were not measured by themselves. The limit on a standing queue outlasts a lull. A client drops its allowance for slow disks while its writes queue. And a leader does not send clients to
proxies for a delay that followers' hiccups or windows explain, since proxies only add work there.

It replaced the feed's own measure of strain, filling's three rates, and the count of uncommitted bytes by which uploads were put off. The disk's scheduler and the threads' priorities stay, since they act within a millisecond.

## On real processes

Single runs on a 32-vCPU EPYC VM that the load generator shares, on tmpfs with syncs of 2 ms, all audited. The faults were cut to 10 s, but for the slow syncs. No floor was run beside them.
Rates are in thousands a second, and the cores that the host withheld are in brackets. None had a needless election.

| | before | with the policy | and the one-sync commit |
| --- | --- | --- | --- |
| 405 offered, about the peak: rate; light writers' p99 | 290; 251 ms (0.6) | 385; 106 ms (0.7) | 290; 170 ms (1.2) |
| twice that | 390; 133 ms (0.6) | 310; 170 ms (0.6) | the run of 30 s did not end within its 120 s |
| five times that | 365; 127 ms (0.3) | 330; 135 ms (1.4) | 285; 159 ms (3.5) |
| syncs of 300 ms: rate meanwhile; afterwards | 11; 186 to 280 (0.2) | 11; 200 (3.2) | 22; 210 (0.6) |
| half of the cores, or of each 100 ms | 150, with p99s of 100 to 190 ms (0.1) | not run | not run |
| 10 cores of 32: rate meanwhile; afterwards | not run | 120; 226 (0.4) | not run |
| no archive for 20 s: p99 meanwhile; afterwards | not run | 148 ms; 184 ms (1.9) | not run |
| failover.toml on 28 cores: pauses of a handover, a kill, a freeze and a cut | not run | not run | 110, 229, 710 and 788 ms (0.1) |

The hosts differ by more than the columns do, so these show no gain in a flood. The last five rows' second and third columns are spoilt too: a probe that was compiled into the generator sorted its samples under a lock,
and their p99 was about 120 ms before any fault. That probe may also be why clients took to proxies.

In a flood the leader's turn is 81 to 87% busy, at 2.6 µs an append against 1.7 just below the peak. So the roofline is about 400,000 a second. A profile gave 22% of the turn to drafting frames, 19% to looking up names, and 16% to the fair queue.
A light writer's p50 / p99 was about 8 / 60 ms in the queue, 26 / 60 in the commit, and 8 / 50 on the way.

six-cores.toml, on six cores of a busy machine, had a longest pause of 5.2 s before and 3.2 s after. 85 nodes were not run, since `tideline bench` starts at most 19.

## What failed

- **Holding readers for half of the backlog,** with no memory. It settles where appends wait twice as long as readers, and the append p99 rose from 125 to 178 ms.
- **Measuring the backlog against the present sync time.** That absorbed the whole delay, so the hold was 2 ms while appends took 90. The usual time now rises over half a minute. Disks that become slow for good therefore count as a backlog for that long.
- **Allowing a window two syncs in place of one and a half.** It doubled in two round trips, which is still 2.5 s: 4,000 a second in place of 2,000.
- **Telling a slow disk from a full one by the bytes in flight.** Little's law from single flights overrates the peak, and a checkpoint then set off the growth again.
- **Allowing for stalls of up to 500 ms.** An independent test froze the leader of two followers that stalled for 450 ms in 500, and appends paused for 6 s where they had for 3.3. A leader that was far slower than such
  followers was kept for good. With the bound of 100 ms the pause is 3.3 s again, but 5.8 if four followers stall, and such a leader is [still often kept](../../reviews/overload-under-test.md#what-was-found).
- **Three waiting writes as the mark of a light writer.** A chance clump of four put one in the backlog, for a p99 of 215 ms. Small writes may now be five or six.
- **A wrong guess:** that light writers were misplaced in the queue. Printing it showed that they were first in their class, behind one write of each of the others.
- **The model charged ordering when a frame was applied,** so no limit on a turn could have helped there. It now charges when the frame is sealed. Without the limit its elections remain.

## What is left

- Where disks or links are the limit, light writers share the queue behind the fair one: 130 to 300 ms at the p99. Proxies have no limit on a standing queue, and each may always have 2 MiB in flight.
- Slow syncs bounded the rate by a follower's window. [They no longer do](slow-syncs-cost-time.md).
- At 3,000 µs an append the model still has elections. That was not traced.
- While a majority keeps stalling, a frozen leader is replaced up to 0.1 s later, and a half cut one up to 0.3 s.
- The model's 200 fresh seeds (`make overload`) have not been run to the end. In 17 minutes of processor time, only the crowd of readers missed: four seeds had an append p99 of 203 to 213 ms, against 200.
  The hold fades until the backlog returns, and that sawtooth is the likely cause. All eight planted bugs are caught.
