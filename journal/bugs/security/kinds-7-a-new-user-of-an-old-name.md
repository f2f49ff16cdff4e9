# kinds-7: a new user inherited a removed one's IDs

2027-01-09

**Found by** an independent reading of the code for names that come back, and then shown on real processes.

**How it showed.** `alice` was removed and added again. The new one's first append, equal to the old one's, was called a repeat and not saved. Given the producer's ID, she also committed the old one's open transaction.

**Cause.** Client IDs, idempotency keys, Kafka's producers and transactional IDs are all kept under their user's name.

## Options

| option | why not, or why |
| --- | --- |
| A removal visits every table | A user can have a hundred million IDs, most of them in files on disk, and applying a command may not read a disk. |
| Never give a name out again | Operators expect to, and the list of dead names would have no bound. |
| Mark only a name that has been used before | It needs that list too, and misses users who were removed before the upgrade. The marked path would seldom run. |
| **Mark every new user with where it was added** | The rows already have an owner, which is just text to them. |

**Fix.** The leader records in a new user the position of the users' last change, and the log calls that user `alice:` and that number (`wire.User.Owner`). A removal is itself a change, so a successor's is higher.
Users who exist at the upgrade have zero, and so keep their bare names and their IDs. No table changed. Quotas are still set by name, but a new user does not pay for the old one's rows. The old one's open transactions time out.

**Test.** `TestANewUserHasNoneOfARemovedOnesIDs`, in test/security, which also requires that a new password keeps them. The simulator checks both at each change of users. The planted bug is `new-user-inherits`.

**Cost.** A field in the state and a new tag for `ChangeUsers`. Up to 14 bytes more in a new user's IDs, which count toward their 255.
