# Promise 5 for Kafka's producers

2027-01-04. The stand-in has since been replaced: see [kafka-steering.md](kafka-steering.md).

The second audit saw Kafka producers break promise 5 in two ways, and then `TestClientKcat` failed once with a fatal error.

## The fatal sequence number

After a batch had timed out at a deaf replica, kcat sent the *next* batch to another, was told
`OUT_OF_ORDER_SEQUENCE_NUMBER`, and stopped for good. The answer was true. librdkafka 2.0.2 counts a failed batch as no longer in
flight before it puts it back in the queue, and the thread of the new broker can send in between. It also takes a batch that
timed out for one that was saved, so the gap looks like the broker's mistake.

A copy of the library that sleeps for 20 ms at that point, and asks any broker for metadata, failed 3 trials of 12: twice with
the same message, and once by corrupting its own heap. The door now asks for a retry before it calls a batch out of order, and
that copy passed 24 of 24. Never to say it would be simpler, but it is how a producer learns that a restored log has lost its
records. The simulator had always let batches overtake, and had only Java's forgiving reaction. It now has librdkafka's too,
and catches the old answer at seed 2.

The same log showed a pause of 1.7 s after an election of 0.2 s. A batch that had been passed on to the dead leader held up its
connection until the client timed out. Such writes are now called unknown as soon as there is a new term.

## A leader that only the client cannot reach

| option | why not |
| --- | --- |
| a client ID that ends in `.roaming` (168f18e) | Users should have to change only an address. |
| every replica always names itself | Four producers in five pay a hop, on a path that drops batches where the direct one pushes back. Each refresh of metadata may move a producer, which reorders one without idempotence. Not built. |
| a replica names itself to a client that asks it twice | A client in trouble asks each broker in turn, so the second time comes seconds later. A healthy one that meets new topics asks all the time. Not built. |
| **ask the leader whether it is missing that client** | Chosen. Only the leader can know, and a busy producer that reaches it is never moved. |

The price is a round trip to the leader in each request for metadata, and a guess that can be wrong. So a wrong guess must
cost only a hop. It did not at first: franz-go opens with a request that is too new to read, so its connections had different
names, and the replica that had named itself refused its batches for ever. A refusal now asks the leader too, which would also
mend a client whose address varies. Java, librdkafka, franz-go, sarama and kafkajs all accept a new leader in the same epoch.

The trials' margin is the clients' own. librdkafka looks for timeouts only every second or two, and took up to 2.9 s, or 4.1 s
once on two busy cores. sarama asks for metadata twice, and each time may pick the deaf broker and wait for it three times: about
one trial in twelve takes 3.5 s in place of 2. Leaving that broker out of the list would spare it, but would take a group's
coordinator from any client about which the leader had guessed wrongly.

## Pauses of 7 s under a steady leader

The audit put these down to a run of elections. Its logs show that the longest began a second *after* one, and lasted while that
leader was sound, but taking in every client's backlog at three times the usual rate. All eight producers that it names used gzip or
no compression. Elections alone did not bring them back: in six runs of 45 s, with overlapping kills and pauses, 30 producers
paused for 3.5 s at most, and that one spent it asking silent brokers who leads.

Overload did. With 900 native clients, syncs of 120 ms and six franz-go producers that each had a backlog of 3 MB, an append
took about 0.6 s, which is those producers' timeout. They hung up, sent the same megabyte again, and queued anew, even once it
was saved. A light native writer waited 2 s at most in the runs where they paused for 5 to 12 s. That this is what the audit
saw is likely, and not shown.

A replica now answers a retry of a committed batch from its own state. These are the longest pauses of producers that were running
before the overload, in three runs side by side on a busy 32-core VM:

| | seconds |
| --- | --- |
| before | 3.7, 4.2, 5.3* |
| a committed retry is answered at once (chosen) | 1.2, 1.9, 6.1* |
| that, and a large write's credit in the queue doubles each turn | 1.7, 1.9, 2.2 |

In the marked runs other work took their cores, and the native writer paused for 2.4 and 3.2 s. The last row is no clear gain, and
would let large writes crowd out small ones. Producers that *started* during the overload paused for up to 11 s with either
change. The likely reason is that each try at getting a producer ID needs a commit of its own. That would also explain the
5.9 s in [the-whole-check.md](../testing/the-whole-check.md), which came before a first append. It is not mended.
