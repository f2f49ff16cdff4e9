# H7: a leader levelled a laggard for ever, beside a restarted voter that had the whole log

2027-01-05

**How it showed.** `--kafka --seed 3749` at `2abe531`. Of three replicas, a slow one that was far behind elected the leader. The
third restarted with the whole log, could not reach the slow one, and did not count. Nothing was saved for over 5 s.

**Cause.** It came with [counting bytes as progress](H7-bytes-are-progress.md). A follower that sees no majority without the leader
waits without limit while the logs are being levelled, since an election would only start that again. Here an election would have
helped, by counting the follower itself. Only the leader knows whom it counts.

**Fix.** Once its 2.8 s for levelling have passed, a leader reports no further progress if the voters that it does not count would
complete a majority for its first frame (`levelsInVain`). That is the bound which held before, so no wait for a better log is shorter.

**Test.** The scenario `levelling-beside-a-restarted-voter`. All of 20 seeds failed before, and none after.

**Cost.** None.
