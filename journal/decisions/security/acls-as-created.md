# ACLs are kept as they were created

**Current.** Each user's ACLs are stored beside its four lists of rights, and Kafka's tools list and delete exactly those.

2027-01-10. Found by an independent test with a loop that keeps a user's ACLs equal to a wanted list, as operators for Kubernetes do.

**The problem.** ACLs were a view of the lists. `All` was listed as six operations, so the loop added `All` and deleted the six, and the user had no right after every second round.
`Describe` was never listed, so it was added for ever. Two [earlier](../../bugs/security/outside-7-removing-all-removes-read.md) [fixes](../../bugs/security/trust-1-all-outlived-its-removal.md) had patched the view with "origins".

| option | verdict |
| --- | --- |
| List `All` where the origins say so | It cures this loop, but not `Describe`, transactional IDs, or `Read` beside `All`. |
| Store only ACLs, and derive the lists | `tideline user` and the Go client would have to speak Kafka's operations. |
| Store both, and derive the lists afresh at each change of ACLs | A right that `tideline user` had taken from an `All` would come back at the next unrelated ACL. |
| **Store both. A creation adds what it gives, and a deletion keeps only what the rest give** | Chosen. Rights are still judged by the lists alone. |

`tideline user` changes the lists and leaves the ACLs, so a listing reconciles the two. A right that no ACL gives gets a presumed one, by the old rule and the old origins.
The first plan was to drop an `All` from the listing once any part of it had been taken away. That is trust-1 again: to delete it would succeed and leave the rest in force. It stays until nothing of it is left.

**Cost.** An ACL takes its name and 32 bytes of the users' 8 MiB. A group's right from `tideline user` is now listed as `All`, and not `Read`, since an `All` from the last release looks the same and must be deletable.
Unlike in Kafka, a `Describe` that outlives its `Read` is listed and allows nothing.

**Tests.** `TestACLsAreListedAndDeletedAsTheyWereCreated` compares 5,000 random steps with a set. `TestRightsThatNoACLGaveAreListedAndCanBeDeleted` has the presumed ones.
