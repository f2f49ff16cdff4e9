# Kafka clients with default settings, through faults

2027-01-04

An independent review ran unchanged clients through faults. With the leader frozen, Java resumed after 30 s, librdkafka after 61
and franz-go after 20 to 50. Dead group members were never dropped, and an outage made franz-go drop its records.

## A frozen replica

The client waits on a socket, and no other broker can speak on it. But every client moves at once when the socket breaks.

| option | verdict |
| --- | --- |
| Kill a silent replica, as systemd's watchdog does | It needs a supervisor, and a false alarm under overload takes a voter away. Not built. |
| A proxy process in front of the door | It costs a hop on every byte. Not built. |
| A child process that takes the sockets when needed (`pidfd_getfd`) | It costs nothing until then, but needs the right to trace, which containers withhold. Not built. |
| **A child process, the watchdog, that is given a copy of each socket** | Chosen. It costs two small messages for each connection. |
| **A balancer on another machine** | Shipped as well, since nothing on a dead host can help. |

The watchdog counts 15 missed heartbeats instead of reading a clock. So a machine that is paused as a whole wakes without an alarm, and
under starvation the watchdog is late too. It must also accept and reset new connections, which the kernel goes on completing.
`shutdown` would end a shared socket in order, which is wrong (see below); `connect` to `AF_UNSPEC` resets it.

Silencing each replica in turn, the longest pause of a default Java, librdkafka or franz-go producer, or a franz-go consumer, was
2.4 s with the watchdog and 3.2 s behind HAProxy. With the watchdog disabled, that consumer paused for 15 s.

**One run took 5.03 s.** franz-go leaves 5 s between refreshes, and the test waited that long after the start so as to begin outside the gap.
But a new producer refreshes a second time at 5 s, just as the first fault began. A trace of 40 producers with the fault at 6.5 s showed
those on the silent node resuming at 10.05 s. For a producer on a healthy node the door now [hides the election](kafka-steering.md#a-change-of-leader).
For a client on the silent node no server can shorten the gap. A longer wait at the start was not enough: a consumer then took 5.007 s, after a fault
that followed another. For a day the test began each fault outside the gap. That was a looser test, and the claim about servers was wrong.

### Serving the client at the frozen address

franz-go's source shows that it keeps dialling the same address during the gap. It needs no new metadata if something answers there, and
any replica can serve any partition. So the watchdog now forwards new connections to another replica, and so does the balancer.

| the client's own broker is silenced just after a refresh | reset only | forwarded |
| --- | --- | --- |
| frozen: producer, consumer | 5.000 s, 5.003 s | 1.8 s, 1.7 s |
| dead host behind HAProxy | 4.99 s, 5.004 s | 2.5 s, 2.0 s |

- The watchdog asks `/readyz` first. Without that, two frozen replicas' watchdogs would pass one connection round until their descriptors ran out.
- With security it ends TLS itself, since the client expects this host's certificate. It never forwards to a relay, which must not see the password.
- The restored test then failed once in about a dozen runs, with 5.002 s, when one fault followed another at once. A trace of 160 producers showed two such
  pauses: franz-go asks for the list of brokers alone, finds its own broker gone from it, and stops dialling. That list now keeps a replica for 6 s.
- A leader hint (KIP-951) would move the client at once, but [needs a higher epoch](kafka-steering.md#leaving-a-slow-node).
- A watchdog that outlived a killed replica could cover that case too, but it would hold the port that the restart needs. It was [built later](../../bugs/kafka/H8b-default-clients.md).

## An orderly close

franz-go takes an EOF in place of a connection's first answer for missing SASL, and fails its buffered records. A node without a
majority closed in just that way. To hold the request instead would keep clients at a node that is merely cut off. So it resets the
connection, which franz-go retries. Without that the test fails with "is SASL missing?".

We assumed that HAProxy's `option nolinger` would pass the reset on. It does not: it closes in order whatever the server did, and the same test
failed behind it. franz-go distrusts only a close in place of the *first* answer, so a node that may be proxied gives that answer, as "no
leader". That is not done everywhere, because default franz-go waits 5 s after such an answer, but asks another node at once after a reset.

## Dead members

Each new coordinator gave every member a fresh session. To log heartbeats would cost a write every 3 s for each member. To hand the
times over would cover only planned changes. So only a suspicious silence is logged, after the roster that the log already has:
the one in memory may be half way through a rebalance. Living groups write nothing.

In virtual time, with a session of 45 s, a dead member is dropped within 52 s when terms last 30 s, 60 s when they last 10, and 90 s when
they last 5. Before, it was in none of those cases.

## A member that has left

A test once found a group not empty after a restart of all replicas, though its last member had closed. LeaveGroup was answered from memory, as
Kafka's classic coordinator does, and unless the group became empty it was not logged before the next generation. A new coordinator then
brought the member back for a whole session. The answer now waits for the log. The roster in memory may be half way through a rebalance, so the departure is
logged as a silence longer than any session, which needed no new format. Members that leave together share a write.

## A cluster that is slower than the client's timeout

With every sync slowed, and franz-go's timeout at 0.5 s:

| sync | a running producer's longest pause | a new producer's first acknowledgement, before | and after |
| --- | --- | --- | --- |
| 0.8 s | 2.6 s | none in 20 s | 5.4 s and 9.4 s |
| 1.5 s | 4.5 s | none in 20 s | 14 s |

The new producer hung up on each `InitProducerId` and asked for another ID. Now it is told after 0.4 s to ask again, and the connection keeps
the ID. That is still slow, because franz-go asks each broker in turn before it comes back. A trace showed a second cause: a proxy gives up on a
commit that slow, so the ID was often lost and asked for again. Getting one took 3 to 9.5 s.

We had rejected IDs opened ahead of time, as belonging to users. But a producer needs only a number that nobody else was issued. So each door
now keeps 16, whose client IDs it retires at once, and gives one out after the 0.4 s. The user's own request still goes to the log and is charged.

| sync | a new producer's first acknowledgement, three times | with spare IDs |
| --- | --- | --- |
| 0.8 s | 5.5 to 6.4 s | 2.4 to 4.9 s |
| 1.1 s | 5.6 to 12 s | 2.4 to 3.5 s |
| 1.5 s | 9.0 to 10.6 s | 3.2 to 5.4 s |

A door fills its stock only once a Kafka client has connected to it, so the first clients of a cluster that is already slow get no help.

A running producer is unchanged. After a timeout it has one batch in flight, which waits for the sync under way and then its own. To answer
`REQUEST_TIMED_OUT` before the client hangs up would save about one timeout of that, and would add retries at ordinary loads. So promise 5
still fails for such a client once a commit takes more than about 3 s.
