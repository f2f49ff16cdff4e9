# K36: two users and the feed's memory, and a client that trickles

2027-01-09. Found by reading [a review](../../reviews/second-security-review.md#what-is-left).

**The feed.** That half was out of date. Its memory is a `fair.Pool`, and each connection is sure of 4 KiB. `TestTwoUsersCannotTakeAllOfTheMemoryForReads` passed already.

**How the trickle showed.** When a user's memory for arriving requests has run out, one message at a time may overdraw it. A connection that sent a byte a second kept that turn until its deadline of 30 s,
and the user's other messages of over 2 KiB waited. Without security that is everyone's.

**Cause.** Any byte counted as progress.

**Fix.** The connection with the overdraft has stalled unless it sends 16 KiB in each 2 s. Other slow connections are spared, as before, and nobody is evicted unless a message waits.

**Test.** `TestAConnectionThatTricklesCannotKeepTheOverdraft`.

**Cost.** While its user is out of memory, a client on a link of under 8 KiB a second can be hung up on. A user's clients are still not protected from one of their own that sends just that fast, or has many connections in line.
