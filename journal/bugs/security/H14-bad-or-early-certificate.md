# H14: a certificate without client use was taken in, and an early one never was

2027-01-05

**How it showed.** A renewed certificate for servers only was accepted, and no append was saved after the next restarts. One that
arrived 5 s before it was valid was never used.

**Cause.** Only server use was verified, though a replica dials its peers with the same certificate. And a file was tried only
when it changed.

**Fix.** Both uses are verified. While the last try failed, it is repeated every second.

**Test.** `TestACertificateThatCannotDialPeersIsNotTakenIn` and `TestACertificateThatComesEarlyIsTakenInOnceItIsValid` in
internal/server/security.

**Cost.** None.

**Review.** An independent review read the change and reran the first case, and found nothing.
