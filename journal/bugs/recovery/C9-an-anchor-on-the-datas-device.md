# C9: an anchor on the data's device is rolled back with it

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `init` puts both under /var/lib. Unless the operator mounts a disk for the data, one snapshot holds both, and a `resume` after its return can lose entries.

**Cause,** from reading. The anchor shows a rollback only by being newer than the data. A shared device gets only a note in `status`.

**Fix.** With its default places `init` writes `anchor_apart`, under which `found` and `serve` refuse a shared device. That also stops a replica whose data disk is not mounted. `--one-device` leaves it out.

To refuse in every config would stop running clusters at their upgrade, and every trial. To have `resume` ask for a second word would only add a rule to remember, in an outage.

**Test.** `TestByDefaultAnAnchorMayNotShareItsDatasDevice`.

**Cost.** A host with one disk, and the Compose trial, need the flag.

**Still open.** Earlier configs, those with other places, and [a standby's](../archive/b-rescue-4-a-standby-with-one-disk.md) get only the note. Two file systems on one disk pass for two devices.

`TestAResumeLosesNothingThoughTheAnchorSharesItsDatasDevice` shows what is still open, and is expected to fail.
