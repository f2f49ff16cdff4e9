# A door's late call is judged by the order of the log

**Current.** Each change that a door passes on names a frame that must have come before it, and the leader refuses it if it would undo what another connection has done since; HTTP's clients name what they have seen.

2027-01-10. It replaces the dating of calls in [b-last-2](../../bugs/writes/b-last-2-the-door-renewed-tickets-without-end.md), [late-1](../../bugs/writes/late-1-a-request-unread-at-a-paused-door.md) to late-5, and [t-commit-3](../../bugs/writes/t-commit-3-an-abandoned-erasure.md).

## The problem

[Tickets](tickets.md) settle the Go client's calls, since only a call that still waits asks for one. A door asks for its client, who may have given up. So the door guessed the call's age: from the kernel's time of the last bytes,
a ticket's round trip, 150 ms that every client was taken to wait, 2 s for a busy cursor, and 5 s for HTTP. An independent review destroyed ten acknowledged entries in three ways. It put one more request behind a deletion at a paused node,
and it held up a Kafka deletion and an HTTP erasure before the door, where no clock of ours runs. The guesses also erred the other way: between sites 150 ms apart, 21 of 48 concurrent changes to one topic were refused.

A clock at the door bounds when a request was sent from the wrong side. What is needed is something that the request must have come after.

## The design

**Kafka.** A client sends no change until its ApiVersions is answered. The last frame that the node knew of before that is the connection's *proven* frame. It need not be committed: that it existed is enough.
A call that succeeds is logged with a `Precedent`: its connection's random number, and a key for each thing that it did. So is a deletion, revocation or release that found nothing to do, since its client goes on as if it had.
Every replica keeps, for each key, the position of the latest call and of the latest by any other connection. The leader refuses a call if a key that it would undo has another connection's position beyond the call's frame. The door then ends the connection, because nothing on it can be shown to be newer.

**HTTP** has no handshake, so the client says what it has seen. An erasure needs `until` or `until_offset`, and then takes nothing newer, rival or no rival. A change of settings needs the `revision` of `/v1/end`, which serves as its frame.
A cursor is replaced only under `if_generation` and `if_position`. `if_position=any` is there because nobody could otherwise set a busy cursor.

The table is not stored. A replica that has loaded a snapshot, or has dropped its oldest 32,768 keys, refuses calls from before that point. To forget costs a retry, and never an answer.

## Why one frame was not enough

My first design refused any change whose subject another connection had changed since the handshake. But a held-up request and a new one on an old connection are the same bytes, so honest calls are refused too, and not every client sends them again.

| library | after a hang-up | after `NOT_CONTROLLER` |
| --- | --- | --- |
| Java, franz-go | repeats the call | |
| kafkajs | | repeats changes of topics and settings |
| sarama | | repeats creations and deletions; by its source, never a change of settings |
| librdkafka | fails the call | fails the call |

Under that design a librdkafka program could not delete a topic that a producer had created meanwhile, which is what most test suites do. So there are two frames (`state/stakes.go`):

- **What destroys records or lets somebody in counts from the handshake.** That is a deletion after another deletion, a trim to the end after a trim or a deletion, a setting that removes more after another change of that setting, and a grant or a password after its opposite.
- **The rest counts from the request's arrival,** which covers a door that is paused or cut off, and a request that waits its turn. For Java and franz-go it counts from the handshake too, unless a repeat could get another answer, as for a request about several topics.

Keys are by setting, partition, account and resource, and a change that would leave things as they are is never refused. So concurrent changes collide only if their order matters.

| option | why not |
| --- | --- |
| A position in each topic's row, and the same for cursors, groups and users | It needs rows for what is deleted, and a new format for four tables. |
| A new proven frame after each answer | A client need not wait for answers, so two calls may be held up together. |
| Send a byte, and see whether the client's kernel resets the connection | librdkafka and kafkajs give up a call and keep the connection, and a proxy answers for them all. |
| Close idle connections whenever anything is changed | Each close races with a call that would have succeeded, and sarama notices only by failing one. |

None of these was built.

## What went wrong on the way

- Answering librdkafka and then hanging up failed its next call too, which raced with the close. It now gets only the hang-up, unless it has other calls waiting.
- sarama sends each change of settings to a broker drawn at random, so its own earlier calls would be its rivals. To count them from their arrival still failed 2 of 4 runs of a test on a crowded machine, presumably at a follower that lagged.
  So they are judged only if they lay unread for a second. sarama closes a connection when it gives up a call, which stops one that a cut-off door holds.
- A call that logs nothing cannot be placed after the log's end, or every door would seem behind it until the next frame. Renewals of leases are placed at the end, and only in the leader's memory.
- A precedent for each of 32,000 topics took the largest DeleteTopics to 131% of its budget in test/cost, and CreateTopics to 111%. Beyond its first 272 topics a request now logs one precedent, about any topic, which gave 103% and 102%.
  A smaller request type and one comparison that spares most calls their look-ups left the deletion at 100.4%, which I first misread as a pass. It passes since a refusal in bulk no longer spends its ticket, of which no copy is ever sent. Both have almost no room. Such a request makes old connections repeat their next grave change, whatever its topic.

## Cost

One command of about 25 bytes for each such call, and 10 more for each partition of a commit by a consumer that is in no group's roster. Up to 6 MB of memory. The loop publishes one position in each turn. Appends and deliveries are not touched.
With real clients on old connections, beside a rival: Java took 0.10 to 0.35 s for a call that was refused and repeated, and kafkajs 0.30 to 0.37 s. librdkafka failed such a call once.
A gateway knows the log only from its source's beacons, so it may refuse a call that closely follows its opposite on another connection.

## Tests

`TestALateCallUndoesNoLaterOne` has 21 pairs of calls, each held up in six ways. `TestAChangeThatIsHeldUpOnItsWayDestroysNothingNewer` and `TestAnAdminClientWithOldConnectionsUndoesWhatAnotherHasDone` use real processes, and `web/abandoned_test.go` covers HTTP.
The simulator's Kafka client now gives up creations, deletions and commits that arrive after their repeats. It caught `dated-from-arrival` in 5 seeds, and `offsets-set-no-precedent` in 15.

## What an independent test added

[It found](../../reviews/late-requests-and-erasures.md) that a late erasure by HTTP still aborted newer transactions, and that a revocation from several users left some of them open to a late grant. Both are fixed.

## Fewer refusals for librdkafka

That test also found that librdkafka failed calls which 122d1224 had served (late-6). By its source, no answer and no hang-up makes it repeat an admin call, and it keeps its connection after a call's own `request_timeout`.
So a refusal always reaches the program, and no probe shows that the caller still waits. Three changes refuse less, and none rests on a timer:

- **A connection's own creation of a topic dates its later calls about that topic,** if they arrived after it. What came earlier was about another topic of that name. Clients that repeat their calls keep the stricter rule.
- **A follower ends a connection of librdkafka's once another deletes or empties a topic that it has changed** (`state/exposure.go`). The leader does not, since the next creation would race with the close.
- **A revocation that finds nothing is a rival only for the users that it names.** It had been one for all.

`test/kafka/clients/python/administer.py` makes five calls in each round. These are failed calls on five replicas, in one run each:

| who | rounds | before | after | by which change |
| --- | --- | --- | --- | --- |
| one client | 10 | 0 | 0 | |
| two clients, by turns with one topic | 12 | 10 | 0 | the first |
| the same, with 0.6 s between rounds | 8 | 6 | 0 | the first |
| one client, with four restarts of the leader | 10 | 6 | 0 | the second |
| two clients by turns, with those restarts | 10 | 9 | 5 | both |

In the last row librdkafka connects again as soon as it is hung up on. That connection has changed nothing, so it is not ended when the other client deletes the topic.
A grant after `tideline user change` of another user, which a test had reported, did not fail in four variants, even before these changes. It does after a change of the same user, which may have been meant to revoke.

| option | why not |
| --- | --- |
| Serve the call if its connection is still open after a pause | With a short `request_timeout`, a call that was given up keeps its connection for a minute. |
| Name the controller as every partition's leader | librdkafka keeps the old leader in its cache, and sends DeleteRecords there without asking. |
| End every idle connection of librdkafka's at each deletion | Each producer keeps one, and would log an error and log in again. |

None of these was built. The first change has a price: if a creation and a deletion are both given up, and then held up *separately*, the deletion can take what was appended between their arrivals.

## What is left

Kafka's protocol cannot show that a call which nobody repeats or contradicts was given up, so it can still take effect late, as in Kafka. That is why `broker/neglect.go` stays for deletions of topics and records, and only for those.
One timer decides only how cautious to be: a request that the kernel says lay unread for over 250 ms takes the arrival of the one before it.

## A leader that began from a snapshot

A fresh Kafka seed, 9164 of that day, found a deleted group's offset back in place. A commit was held up across the deletion, and a replica that had joined by a snapshot meanwhile was elected. For the lesser rivals the horizon was
compared with the frame at which the call arrived, even where the rivals themselves count from the connection's start. Now both use the same frame. It costs a client that repeats its calls one reconnection.
