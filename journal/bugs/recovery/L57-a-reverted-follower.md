# L57: during an upgrade, a reverted follower acknowledged an append that was never saved

2027-01-05

**How it showed.** An independent review of [L56](L56-a-reverted-relay.md) staged the same revert on a follower, between two of its pulses, under a leader that sends no reminders, as e42393b does not.
The follower answered a new append with the late result of one that it had forgotten.

**Cause.** Only relays used nonces. A member relied on the stamp that a result echoes.

**Fix.** A node uses nonces once it forwards to any run that does not echo its stamps (`Node.IsRemindedBy`), and from then on. That covers relays too, so they are no longer a case of their own.

**Test.** `TestARevertedFollowerTakesNoForgottenResultForANewWrite` failed before under such a leader. Under one of this release the follower stops, as it did.

**Cost.** About three bytes in each write that such a follower forwards, until it restarts.
