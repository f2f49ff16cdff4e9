# H47: small frames that always needed a repair made the log crawl

2027-01-05

**How it showed.** In `tideline sim --kafka --seed 897`, an append waited over 3 s beside a sound majority. Its shrunken plan failed under 5 of 60 seeds at `e42393b` too.

**Cause.** The followers had few of the bundles, since their caches were tiny and the outsiders' copies were held up. The leader went on sending compact frames. So each window, of three frames,
waited for its bundles and then for a repair, and the log fell behind its writers. Only a backlog went whole, and these followers were level.

**Fix** (`compact/sender.go`). Once most small frames have needed a repair for a while, that node gets the next 256 frames whole. Repairs of frames over 4 KiB do not count, since those save the leader's link more. Nor do those for a node that is behind.

**Test.** `TestSmallFramesThatKeepNeedingRepairsGoWhole` failed before. That seed passes. So does its shrunken plan.

**Cost.** The leader sends such a node more bytes for those 256 frames.

**Review.** An independent review found no fault by reading: the change only chooses between two forms of a frame that every release reads, and a node that asks for needless repairs gets whole frames, as one that is behind does.

## What is left

That plan, with its forged bundles and its window of three frames, still misses under 1 of 71 seeds. Frames are still being repaired while the append waits, and that seed passes
without the forging, the held copies or the outsider's slow clock. `TestALogWithATinyWindowKeepsUpThoughItsFramesNeedRepairs` replays it, and is expected to fail.

## Repairs that never arrive

2027-01-08. `--kafka` seed 897 missed again. All of the leader's repairs were lost, so each try of compact frames stopped commits for about 0.45 s. The frames that then went whole numbered 0, 16, 32 and so on, which with a window of three
left the log stopped for much of the time, and its queue full. After the third lost repair the next 256 now go whole at once. `TestANodeWhoseRepairsAreLostWaitsForOnlyThree` has three timeouts in 200 frames, where it had five.
That seed passes, and the traces of `--kafka` seeds 1 to 40 are unchanged. The first guess was the proxy's slow clock, but the append had reached the leader, which refused it five times as busy.
This is only a part of the cure. The seed's plan, shrunk to 47 steps before the fix, missed under 4 of 12 seeds, and still misses under 2, its own among them. Those were not traced. So the known issue stays.
