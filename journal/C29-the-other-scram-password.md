# C29: a replaced password still logs in by the other SCRAM mechanism

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `tideline user` sets a password for both mechanisms, and `kafka-configs.sh` replaces only the one that it names.

**Cause,** from reading. As in Kafka, each mechanism has its own keys. A request carries a salted hash, from which the other's cannot be derived.

**Fix, in part.** To replace one mechanism's keys removes the other's, unless those are newer than the ones replaced. The user's row records which was set last (`User.SetLast`, state version 6). To add or delete a mechanism leaves the other, since that is how people move from one to the other.

**Rejected, on paper.** A rule with no record, "a replacement always removes the other", locks out clients when a user has only SHA-512 and an admin sets SHA-256 and then SHA-512.

**What is left.** Those same three requests are also "both were set in turn long ago, and now one is replaced". Only their timing differs, and we would not guess by that. `TestAPasswordThatWasSetInTurnIsReplacedForBothMechanisms` shows it.

**Cost.** A user of an earlier release counts as having had both set together. If it had two passwords on purpose, replacing one removes the other once. `TestBothMechanismsCanBeSetInTurn` has the orders.

**Test.** `TestAReplacedPasswordHoldsForNeitherMechanism`. It looks at the user's keys, and makes no login.
