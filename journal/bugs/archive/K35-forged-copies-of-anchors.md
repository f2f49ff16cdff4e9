# K35: whoever could write to the archive could stop a restarted cluster

2027-01-09. Found by reading the cost of [an earlier fix](../../reviews/anchor-review.md).

**How it showed.** On real processes with security, three copies were forged with no key. After a restart all three disks counted as lost, and the cluster stopped.

**Cause.** A copy that the machine's own anchor had not signed was heeded, since a later anchor may have written it. Nothing told that from a forgery.

**Fix** (`server/anchor/archived.go`). A copy is also signed with the replica's key. Another anchor's copy counts only if a certificate for this very replica signed it. Otherwise it is logged and ignored.
That gives a forger nothing new, since it could always delete the copy.

An earlier release signed no copies, and one of those may be all that gives away an old machine. So the anchor records that it has put a signed copy in the archive, and only from then on demands one. That is about a second after its first admission.

**Tests.** `TestForgedCopiesOfAnchorsStopNoRestart` fails without it. `TestASignedCopyGivesAwayAnImageFromBeforeTheLatestAnchor` shows that a true copy still counts.

**Cost.** One signature a second, and a certificate in each copy. A true copy is ignored if the old machine's `ca.crt` lacks its authority. That takes a rebuilt replica, a replaced authority and a rollback to before the rebuilding.

**Not done without security.** A rebuilt machine draws its own `archive-signing.key`, so an old image shares no secret with it. To ignore its copy would risk a loss to prevent an outage, in a cluster that anyone who reaches a port can stop.
