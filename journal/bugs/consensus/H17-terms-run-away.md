# H17: an outage burned terms, and Kafka's epoch overflowed

**How it showed.** With two of five replicas down and a third restarted on a full disk, the term rose by thousands a second. Past 2^31 the
leader epoch turned negative, and running Java clients ignored all further metadata.

**Cause.** The three won an unconfirmed election every second or so, which leaps about 8,000 terms, and could commit nothing. The term was
cast to 32 bits.

**Fix.** A restarted replica with no room for a first frame lends no vote to an unconfirmed election (`isUselessToBetOn`). Other stalls can
still spend terms, so the epoch now [slows down](L19-two-elections-one-term.md) before 2^31 and never passes it, in metadata, offsets and batches (`wire.Term.Epoch`). Clients
already take a new leader in the same epoch, since steering depends on that.

**Tests.** `election_makes_no_bet_on_a_full_disk.txt` and `TestTheLeaderEpochNeverFalls`. No stock client has been run across 2^31 since the fix.

**Cost.** None.

**Review.** An independent review ran the first reproducer again, and it held.
