# S6: one user's quotas added up to more than 1.5 GiB (the memory is fixed, and the wait is open)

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
beyond those gaps (`TestGapsBetweenLiveObjectsLeaveRoomForGarbage`). The review also found [a produce that expanded without bound](12-produce-expands-without-bound.md).

## Two gaps at the HTTP door

Both were found by reading, and each test failed before its fix.

| how it showed | fix | test | cost |
| --- | --- | --- | --- |
| While one user held its whole share of the memory for bodies, another's body that was charged over 128 MiB was refused as busy. | The pool has room for the largest body beside one whole share. | `TestTheLargestBodyFitsBesideAUserThatHoldsAllItMay` | Several users together may hold 704 MiB, and not 512. One may hold no more than before. |
| A user's 128 MiB for headers did not shrink while memory was short. | It falls to a quarter, as the other quotas do. | `TestWhileMemoryIsShortAUserMayHaveFewerHeadersArriving` | Then only four of the largest headers can arrive at once. |

The first 64 KiB of each request stay free, so that large requests cannot shut small ones out. The number of requests bounds those.

**Review.** An independent review found no fault in either. The largest charge is 224 MiB, which is just what `fair.Pool` allows beside a whole share. A change of shortness in the middle of a request
gives back what was charged, and no more.

## The ceiling can be passed

A follower that lags while the state is near its quota can make the leader keep 192 MiB and four times that state in frames (`TestTheFramesThatAreKeptForAFollowerAreBounded`). With the state itself and the
collector's room that is over the ceiling, before any request. One user's small HTTP requests add 192 MiB, which do not shrink, and make it over 1.5 GiB.

The documents briefly called the ceiling a goal. An independent review took that for a weaker promise, and made it an open bug again: `TestTheFramesThatAreKeptForAFollowerFitUnderTheCeiling` is expected to fail.
To keep fewer frames was not tried. The follower would then be behind again by the time that its snapshot arrived, which could cost promise 5.

## What has no quota

`TestOneUserCannotFillTheDisks` and `TestTenUsersCannotTakeAllConnections` are expected to fail. The first needs a count of each user's bytes in the state, and a rule for what
retention gives back. In the second each greedy user leaves two fifths of what was free, so ten leave nothing. To keep a place for every user, a door would have to close another's connection.
