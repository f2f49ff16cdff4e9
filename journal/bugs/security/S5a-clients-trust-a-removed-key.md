# S5a: clients trust a removed replica's certificate

2027-01-09. **Partly open.** Found by reading [S5](S5-removed-key.md).

**How it showed.** On real processes, a Go client removed replica 3 and waited for the revocation. With the others down, it then gave the admin's password to a listener that had replica 3's key.

**Cause.** Only nodes were told of removals.

**Fix.** A `Welcome` lists the removed replicas, and is sent again when one more is committed. The client keeps that list (`caller/removed.go`), and sends no login to a certificate on it.
It takes no relay's word, since a stolen relay could then shut it out of every replica. The list can only grow, so a thief cannot take itself off.

**Test.** `TestARemovedReplicasKeyGetsNoPasswordFromAClientThatHasHeard` fails without it.

**Cost.** A field in `Welcome`, and one more of those to each client at a removal. A thief that a client has already believed can name true replicas as removed, until that client is made anew.

## The same key could pass for a successor

A replica stops once the archive has [a successor's pulse](../../decisions/archive/a-pulse-in-the-archive.md). That was checked as a segment is, so a key of the cluster's own would do. On real processes, a removed replica's key and a
write to the archive stopped a live replica. The signer must now be a successor's replica (`VerifySuccessor`). `TestARemovedReplicasKeyPassesForNoSuccessorInTheArchive` fails without that.

## What cannot be prevented

A new client has `ca.crt` and an address. In run A that is the address of a member, and the others are out of its reach, so it must log in. In run B the member has been removed, and a thief answers with its key.
The client sees the same bytes in both. It can tell them apart only by news from elsewhere, which a new `ca.crt` is, or by time. Short lives for certificates would need the authority's key online, where [C34](C34-every-key-on-every-replica.md) says it must not be.

A rescue is in the same place. A thief who can write to the archive winds it back to before its own removal, and goes on from there with signatures that were then good. Any list of removals in the archive is the thief's to leave out.

`TestARemovedReplicasKeyGetsNoPasswordFromANewClient` is expected to fail.
