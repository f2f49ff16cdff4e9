# K40: a machine that was only saved and resumed lost its disk

2027-01-09. Found by reading the documents, which forbade that for a majority.

**How it showed.** Its replica stopped with a code that no supervisor restarts, and its disk was lost. After three such machines only a forced restart helped, though every disk was intact.

**Cause.** The hypervisor's counter changes whenever a snapshot of memory is loaded, and does not say whether that was the latest.

**Fix.** That is a reboot's doubt, and now has a reboot's rule. The run still falls silent in the round that sees the sign. It saves `WasLoaded` in its manifest, and exits with 1. The next run is unproven, and no heir, since the mark was in the snapshot.
A proven majority admits it, or it counts in an election that hears every voter. Sightings and the archive's copy of its anchor accuse it if it really is old, and so does an echo that comes before it has stopped. `--mistakes` 113 and 176 showed the need for that last rule.

It keeps its uncommitted frames. It sealed them before the sign, so they are the same in any life that it has forgotten, and they may be committed.

`strict_recovery = false` would have bet on such a disk, which was a new way to lose an entry. So until it is admitted, `WasLoaded` lets only the operator's `resume` do that. The mark shows the sign to the next run if this one could not save it.

**Tests.** `TestResumedMachinesKeepTheirDisksAndMakeNoBet`, and on real processes `TestAHypervisorsSignCountsAsAReboot`. The scenarios `signalled-revert` and `signalled-revert-and-a-crash` are unchanged. The test on real processes also cuts the power, with strict recovery off, so that only the disks can remember the sign. No real hypervisor was tried.

**Changed tests.** Three required the bug. `TestAHypervisorsSignOfARevertMakesAReplicaLost` became the second above: it signals all five, and requires four to wait for the fifth. The simulator's `checkSignHeeded` requires silence and no heir, in place of a lost disk,
and still excuses no loss that rests on the next run. `TestARelayThatIsToldOfItsRevertAnswersNothing` expects the new error.

**Cost.** A flag in the manifest, in directory 6. A machine that really was reverted now has the limits of one that was [restored from an image](L13-unwitnessed-rollback.md), unless a peer or the archive knows better.
A false word to `resume` counts it. And if every holder of an entry is reverted or emptied, the cluster resumes without it. Before, it stopped, with the entry just as gone.
