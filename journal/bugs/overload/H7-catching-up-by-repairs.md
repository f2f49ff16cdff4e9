# H7: a follower caught up one repair at a time

**Current.** A follower that commits wait for has a larger window, which took the plan from 17 misses in 120 seeds to none.

2027-01-05

**How it showed.** `tideline sim --rescues --seed 7027011`, at `1db53ef`, missed promise 5. The majority needed a follower that was some 200 frames behind.

**Cause.** The leader still had those frames in compact form, and sent them so. The follower lacked their bundles, and waited about 30 ms for them before it asked for each repair.

**Fix** (`compact/sender.go`). Once a node has had three frames in a row repaired, all that the sender has so far goes to it whole. Four seeds of the plan that had asked for 76 to 140 repairs now ask for at most 9.

**Test.** `TestABacklogWhoseBundlesWereMissedIsSentWhole`. `TestANodeThatIsCatchingUpDoesNotWaitForOldBundles` counted a frame that needs no repair as a wait, and no longer does.

**Cost.** A backlog goes whole even if the follower lacked only those three frames' bundles.

## What is left

The plan misses promise 5 as often as before: in 10 of 60 seeds, against 8. So the repairs were not the main cause. Its window is 8 KiB, which is two frames, and each
window waits for a flush of about 25 ms. With a window of 32 KiB none of the 60 misses, and a real replica has 16 MiB.
`TestAFollowerCatchesUpInTimeThroughATinyWindow` replays one of those seeds, and is expected to fail.

No cure was tried. The window is what bounds a follower's unsynced frames, so to send more before it has flushed needs another kind of acknowledgement, and so another protocol.
This plan's cache holds 196 windows. A real one holds at most 12, and more only beside a large state, and a follower that is further behind gets a snapshot instead.

## 2027-01-10: cured by the policy for overload

That last guess was wrong: no other acknowledgement is needed. A follower already has memory for twice the leader's uncommitted bytes, and only its window kept it from being used.
One that is behind the commit, while no majority is ahead of it, now gets that many bytes as its window (`windowOf` in `raft/progress.go`): 32 MiB in place of 16 in a real replica.
The plan missed in 17 of 120 seeds just before, and in none after. The longest wait was 4.4 s.
