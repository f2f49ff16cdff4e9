# C29: a replaced password still logs in by the other SCRAM mechanism

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `tideline user` sets a password for both mechanisms, and `kafka-configs.sh` replaces only the one that it names.

**Cause,** from reading. As in Kafka, each mechanism has its own keys. A request carries a salted hash, from which the other's cannot be derived.

**The order of requests cannot decide it.** Take three requests: set A, set B, set A. They may be "both were set in turn, and now one is replaced", where B must go.
Or they may be "the user had only A, and now both get a new password in turn", where B must stay. The requests carry salted hashes by different functions, so no node can compare their passwords.

| option | verdict |
| --- | --- |
| A replacement always removes the other. | In the second story B does not work, though its request succeeded. |
| It removes the other unless that is newer. | The first fix. In the first story, which is the commoner, the old password stayed for good. |
| Refuse the third request. | Every script that sets both in turn fails at its second run, and both old passwords stay. |
| Keep B if it was set in the last five minutes. | A new user's password that is replaced at once stays. |
| Keep B if, besides, it was set four times nearer to this request than to the A that is replaced. | Chosen. Where the times do not tell, B goes. |

**Fix.** Each mechanism's keys record when a Kafka request set them (`Verifier.SetAt`, state version 6), and `isOneChange` has the rule.
To add or delete a mechanism leaves the other, since that is how people move from one to the other.

**What is left.** Someone gives an old user's old password to B, and within five minutes replaces only A. That is the second story in every byte that a node can read, and in its times.
The times are the doors' own, so a clock that is wrong by about the password's age could also keep B.

**Cost.** One who takes over five minutes between the two requests of the second story must set B again. No client was using it.
A user of an earlier release counts as having had both set together. If it had two passwords on purpose, replacing one removes the other once.

**Tests.** `TestAReplacedPasswordHoldsForNeitherMechanism`, `TestBothMechanismsCanBeSetInTurn`, whose requests now have times, and `TestAPasswordThatWasSetInTurnIsReplacedForBothMechanisms`,
which was expected to fail. `TestAnOldPasswordThatWasJustGivenToTheOtherMechanismIsReplacedToo` shows what is left.
