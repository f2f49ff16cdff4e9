# A standby region

2027-01-08

**The problem.** An independent review lost a region that had every voter. The relay elsewhere had 3,500 entries, and `force-restart` first said that it must be among the members, and then that it could not be.
One connection also carries only about 40 MB/s at 80 ms with Linux's default buffers, and a relay could not say how far behind it was.

## A relay as a survivor

| option | verdict |
| --- | --- |
| let a voter have a relay's ID | An ID is what keeps a relay's key away from votes. |
| upload the relay's open segment, and restore | It needs an archive, and an object that is no whole segment. |
| a command that renames the directory first | One more step that changes the only copy, before anything has been checked. |
| **the seed gives the directory to the new member with the lowest ID** | Chosen. `found --seed` already rewrites the manifest. The rule needs no new field in the seed. |

A relay holds only committed frames, so none of its tail is reported as uncertain.

**Fencing.** An old replica stops when it reaches the new cluster at a former peer's address. But replicas never called on relays, so it would not have. Now each calls on the absent relays of zones that have no replica.
While the regions are cut apart nothing can stop three old voters, short of asking the standby before each commit.

## Keeping up

A source deals its messages out over 16 connections when the relay is in another zone and over 10 ms away, with four times the window. The relay sorts them. Raising the kernel's buffers would do it for one connection, but needs root on both ends,
and one lost packet then halves the whole rate. A gap no longer shows a loss at once, so the relay asks again only after an election timeout and two round trips.

Simulated, with 3 MiB for each connection, a standby took Harrowgate's 176 MB/s and reported at most 0.10 s of lag. No real long path has been tried. Snapshots and older log still come by one connection.

## Lag

Dates on frames compare two clocks, and say nothing while the log is idle or the relay is cut off. A linearizable read each second is exact, but a thousand relays would load the leader.
So a beacon echoes the time of the visit that it answers, with the source's own lag. Once the relay has reached that beacon's commit position, it has all that was committed before that time, less that lag.
That overstates the lag by up to 80 ms for each level of the tree. It leaves out the trip from the leader to the follower, and trusts a leader that has been deposed without knowing, for up to a second.
