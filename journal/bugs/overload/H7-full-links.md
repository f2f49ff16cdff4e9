# H7: writers starved on full links

2027-01-05

**How it showed.** In the round `crowded` of `test/promises`, Go writers had nothing confirmed for 14 to 20 s in each of four runs at `ae7ce19`, and there were one to five elections.
Readers take most of each link there, so the log grows by 2 to 3 MB a second and a write takes from 0.4 to 2 s.

**Cause.** A trace of each starved client showed that its appends were being saved all the time, but only those that had already timed out. Two rules of the client led there.
Four of the replicas made the setbacks that set it off.

| rule that was wrong | now | test, which fails without the fix |
| --- | --- | --- |
| A standing backlog sent each append with time for two answers. One setback made the whole window unknown, those appends had to be saved first, and the next left just as late. | An append needs time for eight, or half its timeout, if a later one has that much (`caller/window.go`). | `TestAStandingBacklogOutlastsASetback` |
| A client forgot its quickest answer at each move, and otherwise within about a hundred answers. So it took the queue for the length of the way, and its window grew. One had over 400 appends in doubt, and saved them at 30 a second. | The quickest outlasts a move, and fades over 20 s. | `TestAStandingQueueIsNotTakenForALongerWay` |
| A follower gave a repair up after 0.3 s, though it was only behind frames on the same connection. All those frames were then sent again. | It waits while frames come that were sent before its request (`compact/repair.go`). | `TestARepairIsAwaitedOnlyBehindFramesThatWereSentBeforeIt` |
| Results waited behind the frames for a follower that lagged, so as a proxy it gave up every write for seconds. | Beyond 512 KiB in flight they take the lane of copies, which a leader does not use (`raft/progress.go`). | `TestResultsDoNotWaitBehindAFollowersBacklog` |
| Followers [raced](H7-racing-a-slow-leader.md) a leader that was only busy, with up to 11 MB of ballast in a second. | They do not while its delay is put down to load and it is replicating (`raft/race.go`). | `TestOnlyALeaderThatIsNotBusyIsRaced` |
| The leader took its clients back when the log's rate fell, though that was because the links were full. | Not while the proxies' writes are late too (`proxy/offload.go`). | `TestALeaderThatIsStillBackedUpDoesNotTakeItsClientsBack` |

**Result.** With all six, five of seven runs broke no promise, and their longest pauses were 2.0 to 3.3 s. In the other two a few writers paused for 5.2 to 7.0 s, and one of those runs had two elections.
The machine was shared, and in the sound runs its clients offered less than in the rest, so these figures flatter the fix. The rounds `slow`, `saturated` and `distant` held, once each.

**Cost.** No format changes. In an overload an append can be refused after half of its timeout. If the way to the leader becomes over 200 ms longer, a heavy writer keeps a small window for
up to 20 s, unless the leader has changed or the delay is steady ([H27](../reads/H27-a-longer-way.md)). The first result that overtakes frames may wait for its connection to be dialled.

**Review.** The second rule starved a heavy writer for good after a failover to a distant leader, which is [H27](../reads/H27-a-longer-way.md). With sites that were all 150 ms apart from the start, its rate was unchanged.
The first rule refuses only an append that holds no number and has no try in doubt, so it cannot misreport one, reorder the rest or leave a gap in their numbers. As after any refusal, later appends can be saved
unless they are conditional on it or the user numbers them. The four rules of the replicas were read, and swept in the simulator, but not measured one by one.

## What is left

- Connections take turns by bytes. When a fair share is 25 KB a second, one large append waits seconds for its turn, and its writer has nothing confirmed meanwhile.
- A leader counts as loaded only while it replicates half of its recent peak. On full links its rate can dip below that for 0.6 s, which looks just like a throttled link, and a majority may then replace it.
- An HTTP client that gives each try 0.5 s can go unanswered while a round trip to the leader takes longer. A follower answers a retry [as a linearizable read](H5-commits-that-outlast-a-proxy.md#a-client-that-cannot-reach-the-leader), and each try must ask anew.
  `TestAnHTTPWriterWithShortTriesIsAnsweredOnFullLinks` shows it in virtual time, with 0.3 s added to every message between replicas, and is expected to fail. With that added only to frames and forwarded writes, a retry was answered in 0.3 s.

`TestFullLinksStarveNoWriterAndDeposeNobody` plays the round, and is still expected to fail now and then.
