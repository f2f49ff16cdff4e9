# The pages showed false counts and lags (pages-1 to pages-11)

**Found** at 59dc9c7f by an independent test of both pages in Chromium.

| bug | how it showed, and why | fix |
| --- | --- | --- |
| 1 | A trimmed or recreated stream kept its count, which was its next offset. | A listing of streams carries their starts. The column says "at most", since it counts offsets. |
| 2 | "None" after the newest were erased, and "older" that changed no rows. The page read the last eight offsets. | It looks ever further back and then bisects, with nine entries a read. |
| 3 | An open entry stayed after its erasure. | Each refresh asks for it again. |
| 4 | Control characters were invisible. | They are escaped. |
| 5 | A topic's name meant partition 0, unsaid. | A typed name means all partitions, by index. The heading says which are shown. |
| 6 | A lag of 0, with unread partitions or with no topic. | The page shares `wire.Unbegun` with the Go client. With no offset in any topic the lag is unknown, in the metrics too. |
| 7 | A follower that woke from a pause said that nobody held the log, and blamed the leader. It hears of a commit before it hears who holds it. | There is no alarm about a frame of the present leader's own. A challenge says only what its replica saw. |
| 8 | No entries without a leader, since the page asked for a linearizable end. | It asks its own replica. |
| 9 | Crashes' bands outlasted `start`, which undoes no fault. | The trace marks the faults that keep a machine down, and their bands end when it starts. |
| 10 | "The end" missed an excused loss, after which a run goes on. | It frames the loss. |
| 11 | A refresh swallowed clicks and the focus. | A pressed table is left alone, and the focus follows its row. |

**A wrong guess.** For 9 the page first went by three verbs. The test showed that rollbacks and other harms to disks keep a machine down too.
For 7 the first fix waited a grace period before any alarm. Two scripts about witnesses showed that this held back true ones.

**Tests.** test/browser_truth_test.go, the script `waking_raises_no_alarm`, and `TestAnExcusedLossIsShownAsALossInBrowser`.

**Cost.** Elections are unchanged. A search over a long gap takes a logarithmic number of reads.

**7 again.** `TestLivePageBlamesNobodyElseForAPause` failed once in CI. The follower stood as it woke, so it had no leader to excuse the frame, and its six seconds of pause counted as a stall. Now a replica that has not advanced for an election timeout counts this alarm's grace period from its waking. One that has been running raises it as promptly as before. No timer, message or draw is added, no plan awaits the notice, and seeds 1 to 6 keep their hash. `TestAPauseDoesNotCountAsWaitingForAHolder` fails without the fix.

**Not done.** The heading once counted 19 streams of 20, and when the page is out of touch its dimmed plots still say "now".
