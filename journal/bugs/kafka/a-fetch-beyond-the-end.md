# A fetch beyond the end got an empty answer

`TestTheLeaderSteersFetchesToFollowers` found it, under the race detector on a very busy machine. Two followers answered a fetch of offset 2, in a topic that ends at 1, with no records and no error.

A replica says "out of range" only once a majority has confirmed the end. The fetch allowed 100 ms, and the door answered when those ran out, without the verdict. The next fetch would have had it, so consumers were unharmed.
But Kafka gives the error whatever the fetch's wait, and a client that fetches once took its offset for a good one.

A fetch with no records to give, and an offset beyond the end that the door knows, now waits up to 1 s for the replica's first word. The replica itself gives up on a majority after 0.9 s by default. It does not wait so if another request is behind it.
The cost is that such a fetch can outlast the wait that it asked for.

`TestAFetchBeyondTheEndWaitsForASlowMajority` shows it without a busy machine. The cause was found by reading, and the first failure was not repeated on real processes.
