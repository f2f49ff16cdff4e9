# K31: a relay can forge entries for those below it

2027-01-09. **Open** for those who choose to use relays. Found by reading.

**How it showed.** On real processes, a proxy with a relay's key swapped two batches. A linearizable read of a log with 1 and 2 gave 2 and 1, and no error.

**Cause.** Nothing that a relay passes on is signed.

**What is done.** With security, [no client goes to a relay by default](K30-a-login-for-any-relay.md).

**What was tried.** The proposed fix was that replicas sign each commit's digest, and relays check the links up to it. Its premise was tested first, and failed. A frame's commands are digested by XXH3, under a seed that is in its header.
Twenty lines changed "pay 10 to alice" to "pay 99 to thief" in 1 KiB, and kept the 128-bit digest, with no search. They overwrite 128 other bytes with words that equal half of the hash's secret, so that its products vanish.
The batch's own CRC was not mended in that trial, but it is linear. So such a signature would vouch for the forgery too, and it was not built.

**What a fix needs.** None is shown to be impossible for relays and Go readers, and none has been built.

- For relays, a cryptographic digest in each frame. That is a new version of the frame, and a slower hash of every byte on every node.
- For a reader of some streams, more. It never sees a frame, so it needs a signed chain for each stream, or the relay can still leave entries out. Compaction and erasure rewrite batches, and would have to sign them again.
- Kafka's and HTTP's stock clients check nothing, so nothing can protect one that uses a relay.

**Test.** `TestAReaderNoticesThatItsRelayForgesEntries` is expected to fail.
