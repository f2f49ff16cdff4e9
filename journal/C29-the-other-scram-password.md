# C29: a replaced password still logs in by the other SCRAM mechanism

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `tideline user` sets a password for both mechanisms, and `kafka-configs.sh` replaces only the one that it names.

**Cause,** from reading. As in Kafka, each mechanism has its own keys. A request carries a salted hash, from which the other's cannot be derived.

**To try.** No fix has been built. Drop the other mechanism's keys if both were set together.

**Test.** `TestAReplacedPasswordHoldsForNeitherMechanism`. It looks at the user's keys, and makes no login.
