# L27: a forced restart keeps fewer entries if the survivors come in another order

2027-01-05

**How it showed.** An independent review gave `force-restart` the same two disks and archive in both orders. It kept 187 entries in one and 86 in the other, and reported no damage.

**Cause.** `putBack`, in `rescue/gaps.go`, stopped at the commit position of the survivor that was believed first, though another's checkpoint lay beyond it. So a hole in the archive that
it could have filled stayed, and hid the later segments. `findHoles` is silent about a hole within `UploadsAhead` of the archive's end, since uploads in flight leave those.

**Fix.** Whatever lies beneath the state that the salvage starts from is committed, so `putBack` goes at least that far.

**Test.** `TestAForcedRestartKeepsTheArchivesEntriesWhicheverSurvivorIsFirst`.

**Cost.** None.
