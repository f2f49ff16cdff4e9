# A produce request of up to 100 MiB

## The problem

franz-go puts its whole backlog into one request, up to Kafka's 100 MiB, and here one node leads all of a client's partitions.
The listener hung up at 16 MiB, and the client sent the same again for ever, with no error. An independent review sent 6,000 records of 10 KB
to 48 partitions: 0 to 990 were saved in a minute. An outage of 10 s at 5 MB/s did the same, against promise 5.

## Options

Only the last was built. The figures for the others are arithmetic.

| | memory beyond a user's quota | cost |
| --- | --- | --- |
| Read it whole, and save all | 100 MiB arriving and 100 unanswered, where each is 16 now | one client can put 100 MiB ahead of the others |
| Read it whole, save 16 MiB, and have the rest retried (the review's proposal) | 100 MiB arriving | a full request is sent 3.6 times over, and default franz-go can wait 5 s for metadata between tries: about 3 MB/s, less than the load that built the backlog |
| Read it a batch at a time | as now | a second way to frame a produce |

`protocol.SplitProduce` cuts a request of over 16 MiB into pieces as it arrives. Each waits for room and is charged as a request of one batch would be,
so the back-pressure reaches the client through TCP. The pieces belong to one exchange, which gives one response. Shorter requests take the path that they did,
which decodes once and submits once. Both read their fields through `protocol.fields`.

Batches enter the log in the order of the request. A request that is cut off may have had its first batches saved, which in Kafka it cannot.
A closed connection has always meant "unknown", and the retry of an idempotent producer is recognised: `TestALongProduceIsSavedOnceThoughItsFirstTryIsCutOff`.
A single batch of over 16 MiB is skipped 32 KiB at a time and answered `MESSAGE_TOO_LARGE`, where it used to be hung up on.

A mistake on the way: the splitter did not count a batch against the bytes left, and so looked beyond the request's end, where a connection would have hung.
The test's source panics on that, which is how it was found.

## Result

The review's burst now saves 6,000 of 6,000, and so does its outage. The whole scripts, with the cluster's start, took 5 s and 17 s on four shared cores with the data on tmpfs, in one run each.
