# S5: a removed replica's key could still ruin the log

**How it showed.** By reading, and then in tests. Raft ignored a removed replica, but its `Replicate` was taken apart first, and the proof
in it became evidence that stopped every later election. Its bundles were cached, its requests for repair were answered, and its
certificate opened the live page's data. Gateways never learned of a removal.

**Fix.** A replica, relay or gateway drops every envelope from a replica whose removal it knows to be committed, before any part sees it.
The peer port passes on only which run called, so that it is told to stop, and hangs up. The HTTP door refuses the certificate.

**Tests.** `TestARemovedReplicaPlantsNoEvidence` and `TestARemovedReplicasKeyOpensNothing`.

**Cost.** `Beacon` has a new field.

**Not covered.** A node with an empty or old disk does not know of the removal until it has caught up. Word from its peers would not close
that, since the thief can speak first. Only a new authority does, and docs/security.md says to make one after a theft.
`TestARemovedReplicaPlantsNoEvidenceThroughAnEmptyDisk` shows it, and is expected to fail.
