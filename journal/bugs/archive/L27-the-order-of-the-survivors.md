# L27: a forced restart keeps fewer entries if the survivors come in another order

2027-01-05

**How it showed.** An independent review gave `force-restart` the same two disks and archive in both orders. It kept 187 entries in one and 86 in the other, and reported no damage.

**Cause.** `putBack`, in `rescue/gaps.go`, stopped at the commit position of the survivor that was believed first, though another's checkpoint lay beyond it. So a hole in the archive that
it could have filled stayed, and hid the later segments. `findHoles` is silent about a hole within `UploadsAhead` of the archive's end, since uploads in flight leave those.

**Fix.** Whatever lies beneath the state that the salvage starts from is committed, so `putBack` goes at least that far.

**Test.** `TestAForcedRestartKeepsTheArchivesEntriesWhicheverSurvivorIsFirst`.

**Cost.** It widens an open bug that needs a leader reverted with its memory: see the review. The fix stays, since this loss needs no revert.

**Review.** An independent review saw the test fail with the fix undone (86 of 187 entries), and pass with it. By reading, every position beneath `replayed` is committed: only `follow` sets it,
to the end of a checkpoint or of a state from the archive. A survivor's frame at such a position need not be the committed one. One of another term is refused, and one in doubt with entries is checked.
One in doubt without entries is not, so the fix has a cost after all: it widens [what is open of L22](../recovery/L22-reverted-with-its-memory.md#a-forced-restart-archived-frames-in-doubt). The review ran
`TestAForcedRestartChecksATailThatLiesBeneathAnotherCheckpoint` with a reverted leader whose frames only create topics. Before the fix they were archived only if the other survivor came first.
Now they are in either order, and the report blames the next segment, which is sound. That variant is not among the tests.
The rounds `doctored restore rescue archived unmounted retention` ran once on 90ec85f, with `--jobs 5 --seed 10401`. All 29 promises that they checked held, and the doctored records were rejected.
