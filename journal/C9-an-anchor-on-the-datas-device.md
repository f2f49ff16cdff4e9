# C9: an anchor on the data's device is rolled back with it

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `init` puts both under /var/lib. Unless the operator mounts a disk for the data, one snapshot holds both, and a `resume` after its return can lose entries.

**Cause,** from reading. The anchor shows a rollback only by being newer than the data. A shared device gets only a note in `status`.

**To try.** No fix has been built. Refuse to found a replica whose anchor shares its data's device.

**Test.** None yet.
