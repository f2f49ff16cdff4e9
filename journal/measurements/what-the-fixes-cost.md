# What the fixes after 59dc9c7f cost the main job

2027-01-09

**The question.** Two of those fixes lie on every append's path: [it waits for a seal](../bugs/consensus/N62-a-resume-beside-a-damaged-write.md), and [its bundle carries an admission](../bugs/security/access-3-the-leader-judges-users.md). Does the main job still run?

**Method.** `tideline bench workloads/harrowgate.toml --dir` a tmpfs, whole and unchanged, on one 32-core EPYC VM that ran nothing else. The two commits ran in turn, each time with new data. Every audit passed, and no append was refused or unknown. Waits are in ms.

| run | commit | cores that the host withheld | saved a second | append p50 | p99 | delivery p99 | replicas' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 59dc9c7f | 0.7 | 150,124 | 5.6 | 19.6 | 40 | 15.0 |
| 2 | 500f9d36 | 10.1 | 147,774 | 340 | 31,650 | 31,670 | 11.8 |
| 3 | 59dc9c7f | 4.5 | 150,771 | 34 | 837 | 889 | 14.3 |
| 4 | 500f9d36 | 0.8 | 149,957 | 14.6 | 61 | 89 | 15.5 |
| 5 | 59dc9c7f | 0.5 | 150,048 | 11.3 | 49 | 72 | 15.4 |
| 6 | 500f9d36 | none | 149,967 | 4.6 | 8.7 | 19 | 14.5 |

**What it shows.** The job still runs. The waits follow the host far more than the commit, so these runs cannot rank the two. The one quiet run is near the 7.5 to 8.3 that earlier code had on a quiet host.
59dc9c7f met no host as bad as run 2's, so it is not known whether it would have fallen as far behind.

A sync costs nothing on tmpfs, so this hides most of the seal's price. N62's entry has that, on a disk, at a tenth of the rate. The whole job has not been run on a disk since. Nor were [tickets](../decisions/writes/tickets.md) timed, which appends do not take.

**Later fixes,** by the same method. Every audit passed.

| run | commit | cores that the host withheld | saved a second | append p50 | p99 | delivery p99 | refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 59dc9c7f | 1.0 | 149,969 | 6.3 | 28 | 64 | 0 |
| 2 | 0b7a7e3a | 1.0 | 149,930 | 6.4 | 17 | 37 | 0 |
| 3 | 59dc9c7f | 13.8 | 114,609 | 569 | 46,070 | 46,530 | 1,950 |
| 4 | 0b7a7e3a | 17.7 | 90,823 | 10,580 | never | 79,500 | 14,693 |
| 5 | 59dc9c7f | 12.8 | 116,982 | 718 | 54,000 | 56,330 | 865 |
| 6 | 0b7a7e3a | 9.8 | 149,968 | 60 | 234 | 352 | 0 |

Only the first two had like hosts, and they show no cost. Both commits fall behind once the host withholds 13 cores or more. In run 4, 971,040 appends were never saved. The job has no trims, erasures or transactions, so it times none of their fixes.

The fixes from 8cebabb8 to 4e4c1647 together took a lone append, with the idle work around it, from 81,764 statements to 82,605. Its budget in `test/cost` rose from 82,000 to 83,000 for that.
Which fix costs what was not traced. A shortcut in the survey of seats saved only 14, and was left out.

## The fixes of 2027-01-10

Against 122d1224, Harrowgate's waits and cores [did not change](where-the-time-goes.md). A lone append, with the idle work around it, went from 82,605 statements to 85,294, with the same allocations and syncs.
Of that, `raft` has 1,160, `wire` 910, `feed` 200, `retention` 160 and the forecast of the disk's room 26. I did not split it by commit. The first two are where proofs gained their frame's digest, which cured a loss, and where a leader came to report its load.
Its budget in `test/cost` rose from 83,000 to 86,000. The budgets for a crowd and for small appends held.
