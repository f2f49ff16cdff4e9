# S6: one user took a replica past 3 GiB through TLS itself

2027-01-05

**How it showed.** An independent review logged in 8,600 times as one ordinary user. On each connection it began a TLS certificate
message of 256 KiB, and never finished it. The leader passed 3.1 GiB within seconds, where the run was stopped. By reading, a user
could also ask for new TLS keys without end and read none of the answers, which the native and Kafka doors keep.

**Cause.** Go's crypto/tls gathers a whole handshake message before it refuses it, and answers a request for keys from within a read.
No door sees either, so no quota counted them.

**Fix.** The gate closes an admitted connection whose TLS holds over 256 bytes of a handshake message, or has changed its keys over 16
times and once a minute. crypto/tls offers no way to ask, so the gate reads three of its unexported fields by reflection.

**Test.** `TestAUserCannotMakeTLSHoldAHandshakeMessage` and `TestAUserMayAskForNewKeysOnlyNowAndThen` in internal/net/gate.

**Cost.** A look at those fields in each read and write. If a release of Go renames them the check does nothing, and both tests fail.

**Review.** An independent review found that the first key was counted as a change, and that changes which ask for no answer were not counted at all.
The gate now watches the keys of both directions. See `TestChangesOfKeysAreCountedExactlyWhetherOrNotTheyAskForAnAnswer` and `TestTheFirstKeyIsNoChange`.
