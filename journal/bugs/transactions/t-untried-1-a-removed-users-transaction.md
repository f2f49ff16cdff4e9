# t-untried-1: a removed user's open transaction holds an erasure up

2027-01-09. Found by an independent test of users beside erasure, at 8cebabb8. Fixed on 2027-01-10.

**How it showed.** A librdkafka producer with a timeout of 15 minutes sent to a topic in a transaction. Its user was removed. `tideline erase TOPIC --key K` then waited for that transaction, and said so,
and the record was still served after 70 s, three times in three. Adding the user again changed nothing. With the transaction aborted, or its topic deleted, the erasure took under 10 s.

**Cause.** Rights are checked at the commit, so a removal aborts nothing. Nobody else can abort it, since a transactional ID is its user's. Its timeout can be 24 hours.

**A fix to try.** `TxnPlan.Timeouts` could abort a transaction whose owner is no longer among the users. It must spare owners that the log never had.

## 2027-01-10: fixed

An erasure [no longer waits for any transaction](../../decisions/removal/an-erasure-takes-only-what-was-asked.md). The fix above would have helped only with removed users.
`TestARemovedUsersTransactionHoldsUpNoErasure` is no longer marked.
