# Near a machine's limit: K41, K43, K44, K45, K53, K66 and K67

Each figure is of one run, on a shared machine whose speed varied by a factor of two or so.

## K44: it is the archive's return that delays appends

`test/distant`'s store refused uploads for 20 s, under 50,000 appends a second. Cells are the appends' p99 by second.

| cores | before | during the outage | afterwards |
| --- | --- | --- | --- |
| six | 6 to 32 ms | 14 to 23 ms | up to 78 ms, for 6 s |
| three | 80 to 280 ms | 90 to 210 ms | rising to 10 s, and still rising after 15 s |

So commits do not wait for the archive. I infer that the backlog's uploads, up to 32 at once, take the processors that appends need.

**An attempt.** While the log has a backlog of its own, only the oldest three uploads were given out. Appends went from 6 s late to 12 s all the same, but that run was overloaded before the outage, so it shows little.
It was not kept: three uploads cannot match Harrowgate's rate, so the disks could fill. The staging has no test in the project.

## K41: gaps did not spread

In the model, with links of 2.5 times the log's rate, a relay that was paused for 11 s took 13 s to come level. No other node lagged, and the worst delivery took 375 ms.
On real processes with such links, a follower and a relay had 1% of a processor for 14 s, and the follower came to lack 311 MB. The worst delivery took 0.9 s (`TestStarvedNodesHoldUpNoReader`).
Neither was run without [the remedy](separate-machines.md#with-convoys), so that it is the cure is not shown, and the test keeps a mark.

## K43 and K45 need speed

`TestAFailoversBacklogDrainsOnNearlyBusyDisks` and `TestAReaderCatchesUpOnBusyDisks` show them. A modelled leader that was 92% busy also had five elections after one failover.
Its cost for each append was scaled up some forty times, and its turns with it, so that may be the model's doing.

## K66: windows by usual rate hardly lengthen a pause

In the model, with 200 writers and a leader that is 85% busy, on two seeds, in ms:

| | handover | kill | cut | the worst wait |
| --- | --- | --- | --- | --- |
| without | 21, 22 | 27, 24 | 581, 581 | 2,020, 2,100 |
| with | 22, 22 | 30, 33 | 615, 584 | 1,580, 1,540 |

They stay.

## K53 and K67 were not traced

They showed only at full load on 32 cores, and six were to be had.
