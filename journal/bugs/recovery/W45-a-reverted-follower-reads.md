# W45: during an upgrade, a reverted follower answered a linearizable read from an old confirmation

2027-01-05

**How it showed.** As in [L57](L57-a-reverted-follower.md), but the late message was the answer to a `ReadQuery`. The read lacked an acknowledged append.

**Cause and fix.** Only relays numbered their queries by the clock ([W40](W40-a-reverted-relay-reads.md)). Now any node does, once it asks a source that does not echo its stamps.

**Test.** `TestARevertedFollowerTakesNoForgottenAnswerForANewRead` failed before.

**Cost.** About five bytes in each query and answer, and up to 256 KB, until that follower restarts.
