# K31: a relay can forge entries for those below it

2027-01-09. **Open** for those who choose to use relays. Found by reading.

**How it showed.** On real processes, a proxy with a relay's key swapped two batches. A linearizable read of a log with 1 and 2 gave 2 and 1, and no error.

**Cause.** Nothing that a relay passes on is signed.

**What is done.** With security, [no client goes to a relay by default](K30-a-login-for-any-relay.md).

**Test.** `TestAReaderNoticesThatItsRelayForgesEntries` is expected to fail.
