# S6: one user's quotas added up to more than 1.5 GiB

2027-01-05

**How it showed.** An independent review ran several of test/attack's floods at once, beside 8,800 connections of the same user:
`go run ./test/attack -for 50s all-at-once`. A replica reached 2,426 MiB, and the bystander waited up to 4.3 s, on three cores.

**Cause.** Each quota was kept, but nothing bounded their sum, and the collector let the heap grow by half again. A profile showed 1.5 GiB live.
Some of that was charged to nobody: TLS's buffers (up to 40 KiB on each connection), 4 MiB for each read that waited for the disk, and young frames,
of which the cache kept more the larger the state was.

**Fix.**

- The collector has a ceiling of 1,300 MiB. It gives way when nearly all is live, so a large honest state is not collected without pause.
- While over 55% of that is live, each user has a quarter of its quotas on requests, replies and HTTP bodies.
- A user's TLS buffers have a quota. A read borrows its buffer only in its turn. Only a node that needs them keeps frames beyond three times the cache.
- For the wait: huge writes go one at a time beside small ones, large HTTP bodies are decoded on the user's workers, and their refusal for memory takes 250 ms.

| `all-at-once`, three runs each on an idle machine of 32 cores | peak, MiB | the bystander's longest wait |
| --- | --- | --- |
| before | 2,652 to 2,786 | 0.76 to 1.79 s |
| after | 1,336 to 1,355 | 0.76 to 0.94 s, and 0.80 to 0.99 s for one in its own process |

**Tests.** Each check runs `TestAReplicaKeepsItsMemoryUnderACeilingByDefault`, `TestTheHeapsRoomFollowsWhatIsLive`, the two `TestWhileMemoryIsShort...`,
`TestAUsersTLSBuffersAreBoundedAndGivenBack`, `TestAReadThatWaitsForItsTurnHoldsNoBuffer`, `TestALargeStateKeepsNoMoreYoungFrames`,
`TestHugeWritesGoOneAtATimeBesideSmallOnes` and `TestALargeBodyWaitsForOneOfItsUsersWorkers`. The whole attack,
`TestOneUserCannotTakeAReplicaPastItsMemory`, needs a minute and 5 GB, so it runs only with `TIDELINE_ATTACK=1`.

**Cost.** Near the ceiling the collector takes about a fifth of the processors. A replica whose honest state keeps 715 MiB live has the smaller quotas for good, unless
`GOMEMLIMIT` is raised. Beside small writes, appends of over 2 MiB get one round trip each. A user can have only about 4,500 TLS connections on a node that have each sent much.

**Still open: the wait.** With five replicas and the attacker on four busy cores it reached 1.7 s (2.5 s for a bystander in the attacker's process, with elections), and on 32 it has no margin. A small append waits while the
leader decides one wide append (0.2 to 0.6 s under this load), and then while those 10 MB are committed. Small writes could pass during the first half of that
decision, if its conditions and sequence number were checked again afterwards. That touches what is saved, and was not attempted.
`TestOneUserCannotMakeAnotherWaitASecond` is expected to fail now and then.

**Review.** An independent review found that the ceiling could make the collector run without pause. It left a fifth of what was live as room, but the gaps between
live objects count against Go's limit too: with 1,201 MiB live and a fifth of a state freed here and there, the heap's goal was 1,201 MiB. The room is now counted
beyond those gaps (`TestGapsBetweenLiveObjectsLeaveRoomForGarbage`). The review also found [a produce that expanded without bound](../kafka/12-produce-expands-without-bound.md).

## Where the wait goes

A second attempt profiled and traced the leader, with five replicas and the attacker on four cores. The bystander's longest wait was 0.6 to 1.2 s in five runs.

- The replica's thread took only 11% to 21% of the leader's processor time, and most of that went to allocating and copying large frames. The collector took up to 37%.
- The leader got 0.8 to 1.2 cores. Up to 220 goroutines were ready to run, one waited up to 280 ms for its turn, and one that allocated helped the collector for up to 210 ms. An append passes through several.
- To decide a wide append held a small one up by at most 0.35 s. The longest waits came with no wide append, as the floods began. Leaving out the large appends, the HTTP bodies or the reads did not remove them.

So there is no one request to charge. The bystander waits in Go's scheduler, which has no priorities, behind work that precedes any turn: handshakes, decryption and reading.

One cost was charged to nobody, and is fixed. A link copied most of each large frame into its spool, which was a fifth of the leader's garbage and 100 MiB of what was live. It now writes 64 KiB at a time
(`TestALargeFrameIsNotCopiedIntoTheSpool`), at the cost of more system calls without TLS. The longest wait was then 0.9 to 1.4 s in three runs, which is no better.

## A flood on a starved machine

In the round `quotas` of test/promises, with seed 11101, one user submitted 200,000 appends at once. Another had no offset committed for 12.5 s, and no HTTP append saved for 5.8 s.
The machine's load average was up to 180. An independent review read that history, and found no queue in which the bystander stood behind the flood.

- The flood's own appends waited up to 20 s. Those HTTP appends of the bystander that succeeded had a median of 0.45 s just before it, and of 0.14 to 0.55 s during it. But that writer gives each try 0.5 s, so seven failed in a row.
- The committer gives each try 1 s, and after a failure picks a replica at random, though only the leader coordinates. Of its 14 failures in a row, three took that second and eleven took under 0.6 s.
  Those were most likely sent to followers, but the history has no error codes.
- The round was run again with six nodes and all clients on one core. The flood's appends again waited up to 20 s. No commit failed, none took over 0.9 s in the flood, and no steady writer paused for over 1.8 s. On four cores it was 1.0 s.

So the flood takes processor time, which doubled the bystander's latency on that one core, and nothing was changed. The promise is still broken for a client whose timeout is that near to its usual latency.

## Two gaps at the HTTP door

Both were found by reading, and each test failed before its fix.

| how it showed | fix | test | cost |
| --- | --- | --- | --- |
| While one user held its whole share of the memory for bodies, another's body that was charged over 128 MiB was refused as busy. | The pool has room for the largest body beside one whole share. | `TestTheLargestBodyFitsBesideAUserThatHoldsAllItMay` | Several users together may hold 704 MiB, and not 512. One may hold no more than before. |
| A user's 128 MiB for headers did not shrink while memory was short. | It falls to a quarter, as the other quotas do. | `TestWhileMemoryIsShortAUserMayHaveFewerHeadersArriving` | Then only four of the largest headers can arrive at once. |

The first 64 KiB of each request stay free, so that large requests cannot shut small ones out. The number of requests bounds those.

**Review.** An independent review found no fault in either. The largest charge is 224 MiB, which is just what `fair.Pool` allows beside a whole share. A change of shortness in the middle of a request
gives back what was charged, and no more.

## The frames that are kept for a follower

**How it showed.** A follower that lagged while the state was near its quota could make the leader keep 192 MiB and four times that state in frames. With the state itself,
one user's small HTTP requests and the collector's room, that came to 1,601 MiB. The figure is scaled from a small run.

**Fix.** The part that grows with the state stops at twice the state's quota: 576 MiB in all, and not 960. It costs promise 5 nothing, since no frame is committed while a majority waits for that follower.

**Test.** `TestTheFramesThatAreKeptForAFollowerFitUnderTheCeiling`, whose small state now fills a quota of its own size. It fails without the fix. No run at full size has been made.

**Cost.** With a state of over 96 MiB, a follower that joins under load needs another snapshot if the log grows by 576 MiB during the first.

## Ten users took all connections

**Cause.** Each greedy user left two fifths of what was free, so ten left nothing.

**Fix.** The last thirty-second of a door's connections, of the node's open files and of the HTTP door's requests is for users who hold a few (`fair.Places`).

**Tests.** `TestTenUsersCannotTakeAllConnections` and `TestGreedyUsersLeaveAFewPlacesForEachOfManyMore`.

**Cost.** Users with many connections together get 19,375 of 20,000. No finite door has a place for any number of users: about 80 that each take eight use up the rest.
`TestAHundredUsersCannotTakeAllConnections` shows that, and is expected to fail.

## One user filled the disks

**Cause.** Nothing counted a user's bytes in the log. Without retention, or with the archive down, one user could write until everybody was refused.

**Fix.** Every replica counts the room that each user's commands take, padding included, as it applies them (`state/spending.go`). The store asks for the disk's free room whenever it allocates a segment.
In the last 256 segments the leader refuses a user who has written eight times what is left (`replica/disk_share.go`), which is the rule of the state's quota. The counts start again whenever retention has caught up.
They are in memory only, so no format changed.

**Tests.** `TestOneUserCannotFillTheDisks`, and the others in `replica/disk_share_test.go`.

**Cost.** With security and no retention, a lone user is refused up to 16 GiB before the disk is full. A look-up in a map for each command that has an owner.

**What is left.** Each user may take eight ninths of what it finds, so a few in turn leave nothing (`TestSeveralUsersCannotFillTheDisks`, which is expected to fail).
Only room that is reserved for each user would prevent that, and it was not tried.

**Review.** An independent review found [three faults in the shares of the disk](../storage/S10-shares-of-the-disk.md), which are fixed. It found none, by reading, in the places for
modest users, the kept frames or the pieces.

### Disks of different sizes

**How it showed.** One user filled the followers' disks, if the leader's was larger. A leader with the smallest refused a user whom a majority could serve ([S12](../storage/S12-a-short-disk-leads-again.md)).

**Cause.** The leader knew only its own disk.

**Fix** (`raft/room.go`). Each pulse says how many more files its sender's disk would hold. With the files that it has reserved, that gives a segment at which it will be full, however far it lags.
The leader goes by the furthest that a majority reaches, so one report that is low, stale or absurd refuses nobody. Each replica judges its own retention, since `retain_mb` may differ too.
A short disk is measured every second, because nothing is allocated while its only user is refused.

The number travels in a field that only leaders used ([formats](../../../docs/formats.md)), so the protocol is still 7 and the upgrade is a rolling one. A new field would have stopped the log, and every Go client, for the upgrade.

**Tests.** `TestOneUserCannotFillDisksThatAreSmallerThanTheLeaders`, `TestOneUserCannotFillASmallDiskThatAMajorityNeeds` and `TestOneUserCannotFillDisksThatRetainLessThanTheLeaders` fail without it.
`TestHeadroomIsWhatAMajorityHas` has the odd reports, and `TestRoomThatIsMadeOnOneFollowerEndsARefusal` the measuring.
On real ext4 volumes of 300, 80 and 80 MB, e42393b let one user stop another, and the fix did not. Shares also held with e42393b as the leader or as both followers.

**Cost.** At most one more byte in a pulse. When a large disk goes down and a small one takes its place in the majority, a heavy user can be refused at once. Of the simulator's seeds 1 to 300, five run differently, all with full disks.

**Review.** An independent review found two faults where `retain_mb` differs, [S14](../removal/S14-refused-below-the-largest-retention.md) and [S15](../storage/S15-a-follower-forgave-the-shares.md), which are fixed.
By reading, it found no way to confuse the field's two meanings: both of its readers go by the same pulse's `Leads`, and neither meaning decides what is dropped.
A leader with the smallest disk, whose followers both run e42393b, refused a heavy user and no longer handed over. [It does again.](../storage/S12-a-short-disk-leads-again.md#the-handover-is-back)

## A floor for each user

2027-01-08. Now that [the users are in the log](../../decisions/security/users-in-the-log.md), a node knows how many there are.

**Connections.** What is kept for small holders is the users times the floor, and no longer a fixed thirty-second. Of 20,000 places, each of 300 greedy users in turn gets 8, of 1,000 two, and of 10,000 one.

**Disk.** The floors are taken off the room before it is shared. The first try kept a quarter of a small disk, with an equal floor for a user's groups. In the test's ten segments that was under three blocks, which the light user
had used up after five greedy ones. It is now up to half, with an eighth as much for groups, and at most 8 MiB a user so that it costs a real disk little.
A write's size still plays no part, so one that begins within its floor can overrun it, at the cost of the others' floors.

## A third attempt at the wait

2027-01-09. One user's connections [no longer fill Go's run queue](../reads/K34-a-crowd-in-the-scheduler.md). These are runs of `all-at-once`, with five replicas and the attacker on the same cores. None had an election.

| | cores | the bystander's longest wait in its own process, ms | and in the attacker's |
| --- | --- | --- | --- |
| before | 3 | 493 | 1,114 |
| pollers and workers rest while timers are late | 3 | 205 | 971 |
| workers and pollers yield | 3 | 305 | 1,183 |
| workers yield, as now | 4 | 203, 158 | 584, 610 |

The earlier program did not show the known wait of over a second in this run, and the last row had one more core. So these do not show a cure, and the mark stays.
Resting was not kept, since on a machine that others starve it would also slow a lone honest user. HTTP's parsing still takes no turn.
