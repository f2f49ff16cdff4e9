# The end of a login

**Current.** A node answers what it has begun before it hangs up on a login that has ended, Kafka's clients renew theirs in place, and a new right ends nothing.

2027-01-10. Found by independent tests with stock clients.

## The problem

A session ended at the instant when its token expired or its user changed. Writes that were on their way were saved, and never answered. A producer without idempotence, which is
librdkafka's default, sent them again: 12 to 48 of about 95,000 records were doubled with tokens of 10 s. A kafkajs transactional producer that lost a commit's answer stopped for good.
Giving a user one more right closed its connections too, which twice stopped a kafkajs consumer.

[The first design](tokens.md) had been tested with franz-go and the Go client alone, whose retries are safe.

## Hanging up

| option | verdict |
| --- | --- |
| Stop reading the socket, and close once all is answered | It needs a state in each of the reading side's paths, on the poller and off it. A native client would also be left unsure of requests that we could have refused. |
| Let the session drain, for every door | Chosen for the native and HTTP doors. New requests are refused by their IDs, reads end at once, and the session ends when nothing is unanswered. It replaces the half second that an admin got after changing its own account. |
| The same for Kafka | One Kafka request can take several of the session's, so a session with nothing pending may still owe a response. The conversation drains instead: `Conn.Part`. |

The wait is bounded by five seconds, which outlasts an election. A request that has been read but has not begun is dropped, like one that was never read. Otherwise a user who had lost a right
could park a fetch behind a slow join, and read on for those seconds.

While a native session drains, to drop its entries in silence looked simplest. But a later pong or "gone" would then tell the client of a place beyond entries that it never got. So each read gets a refusal.

The HTTP door had two more holes. It cancelled a call at the first reply after the change, even a mere welcome, which made a saved append "unknown". And it closed an idle connection from another goroutine,
so a request that had just arrived could be carried out with nobody to answer.

An orderly stop already waited for the writes in flight. The broker's other hang-ups stand in for an answer that the node cannot give, and come only with a fault.

## Renewing (KIP-368)

The last answer of a login by token gives its lifetime. The first idea was to close an idle connection at its expiry, as the native door does. That would defeat the purpose: Java, franz-go and kafkajs
renew only when they next have something to send, so the close would race with the handshake. As in Kafka, the connection stays, and any request but a login ends it.
A renewal must be for the same account. A login by password has no lifetime.

## A new right

The leader honours a write by its `Admission`, which was a digest of passwords and rights. So any change ended every login.

| option | verdict |
| --- | --- |
| Swap the admission of an open session | Writes in flight under the old digest would be refused, and the replica keeps a copy for each session's reads. |
| Leave the rights out of the digest | A door that had missed a revocation would be believed. |
| Keep the old digest while rights only grow, and take a new digest otherwise | Wrong: give a right and take it back, and the digest is the first one again. A door that had heard only of the gift would be believed. |
| **Keep it while rights only grow, and otherwise use the version of the users** | It never repeats. It costs a number in each user, and so a new tag for the command. |

A relay can now know of a right before the replica that checks its writes, with the same admission. So that replica says "unavailable" where it said "denied".

## Tests

`TestNoAppendIsSavedUnansweredWhenALoginEnds` keeps a pipeline full at each door through an expiry, a lost right and a new password, and compares what was saved with what was acknowledged.
The others are `TestAKafkaClientRenewsItsLogin`, `TestAnotherRightEndsNoConnection` and `TestAnAdmissionOutlastsAGiftButNeverALoss`.

After the fix, a default librdkafka producer had none of about 80,000 records doubled in each of three runs: with tokens of 10 s, with a right taken and given about every second, and through rolling restarts.
