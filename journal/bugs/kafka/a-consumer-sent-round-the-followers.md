# A consumer that could not reach its rack was sent round the followers

2027-01-09

**Found by** the whole check, in which `TestAConsumerThatCannotReachItsRackIsServedElsewhere` got no record in 30 s under the race detector. Eighteen passing runs on a busy machine took 17 to 32 s, with their clusters' starts.

**Cause,** from reading. After two tries of the rack, the leader sent the consumer to any follower, the silent one too. Each of those counted its own tries, and sent it to the rack again. Every try cost a failed dial, and ended back at the leader.

**Fix.** The node whose tries have run out serves the consumer itself, until it tries the rack again.

**Test.** `TestAConsumerThatCannotUseItsRackIsNotSentRoundTheOthers`.

**Cost.** While a rack's nodes are in touch with the cluster but not with their consumers, the leader serves those consumers.
