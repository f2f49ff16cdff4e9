# S3: a removed user kept connections and rights

2027-01-05

**How it showed.** A removed user's HTTP connections stayed open, and kept the door full. A relay went on serving a user who had
been removed as the documents said. And while the key file was unreadable, no removal was taken in.

**Cause.** The HTTP door watched an account only during a request. The documents and `tideline user` named only replicas. The four
security files were read as one.

**Fix.** The door closes a connection when the account that it was admitted for changes: at once if it is idle, and otherwise
within a second. Each file is read apart. Every node reports a digest of its users, `status` marks one that differs from the
leader's, and the steps name relays.

**Test.** `TestRemovingAUserEndsIdleConnectionsAtEveryDoor` and `TestStatusShowsANodeWhoseUsersDiffer` in test/security.

**Cost.** One more field in a status, in protocol 6.

**Review.** An independent review raised `quotas.connections`, so that one user could fill the door again, and reran the case. None of the 50
connections outlived the removal.
