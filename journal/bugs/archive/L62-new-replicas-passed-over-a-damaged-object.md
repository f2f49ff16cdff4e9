# L62: replacing the replicas retired the last good copies of a segment

What this leaves open was ended by [the scrubber](../../decisions/archive/one-scrubber.md).

2027-01-06. Fixed, but for what is left. `e42393b` has it.

**How it showed.** An independent test of the operator's tools found it on real processes. Three replicas held a whole log of 400 MB, and four bytes of one archived segment rotted.
Each was then replaced, by the runbook, with a machine that had `retain_mb = 4`. `status` showed nothing missing throughout. Half of 40,000 acknowledged entries could no longer be read, in 3 runs of 3.

**Cause.** [L14's read-back](L14-archive-damage.md) ran only when a replica dropped a segment that it had. A new replica passed over what it never had, and called itself whole.
That let the old ones be removed or emptied, and those had never had a reason to read anything back.

**Fix** (`upkeep/passing.go`). A replica passes over such a segment unchecked only if no peer has it any more. It finds the oldest that any has by a binary search, with fetches of one frame.
From there on it reads each back from the archive first, and has a gap until then. Damage is mended from the peers as before. If the archive is down, it fetches those segments instead.

**Tests.** `TestNewReplicasThatKeepLessHaveTheArchiveMendedBeforeTheyAreWhole` and `TestANewReplicaThatKeepsLessBecomesWholeWhileTheArchiveIsDown` fail without the fix.
`TestANewReplicaReadsBackNothingThatItsPeersHaveDropped` bounds its cost. The finder's case now reads all 40,000.

**Cost.** No format or protocol changes. A new replica that keeps less than a peer reads the difference from the archive once before it is whole, which is the whole log if a peer has `retain_mb = 0`.
While the archive is down it stores that difference, and its disk may fill. The search takes a few round trips, and a fetch's patience once if a member is down. None of this was timed.

**Review.** An independent test found two outages in this fix: [H66](../recovery/H66-an-interrupted-rebuild-never-ended.md), which is fixed, and [H67](../recovery/H67-damage-that-no-peer-could-mend.md), which is open. Two more independent tests found losses in an attempt at the latter:
[L67](../recovery/L67-silent-peers-counted-as-lacking.md) and [L68](L68-one-lost-frame-excused-a-segment.md), which are fixed.

## What is left

Each of these needs a rotten object too.

- A member that has not answered since the search began counts as down, so what it alone has is not read back. `TestANewReplicaReadsBackWhatOnlyASilentMemberHas` is expected to fail.
  To count it as a holder would have every replacement of a dead machine read the whole archive, and stop for good at any old damage there. That was not tried.
- A holder whose first frame of a segment is damaged seems to have dropped that segment, and all before it, if the search happens to ask for it, and that holder runs `e42393b` or earlier.
  Later ones [answer from their manifests](L69-damage-passed-for-a-drop.md). No test shows this case.
- `member remove` reads nothing back that only the removed replica has. The others did so when they dropped it, which is all that the runbook promises.
