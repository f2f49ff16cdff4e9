# H5: a Kafka seek that had to read for over 20 s never ended

**How it showed.** By reading. A seek by time reads through a partition when a deleted record is as late as the time. It was refused after 20 s, and
each new try began at the start again.

**Cause.** The work belonged to one request. A longer limit would not help, since the client's own timeout ends the connection.

**Fix.** Each door remembers how far a search has got: that before some index, a partition has no visible record as late as some time (`kafka/searches.go`).
That stays true, and holds for any later time too, so a client that works out "an hour ago" afresh also gets on. A try on any connection resumes there.

**Test.** `TestASeekThatMustReadForMinutesEnds`.

**Cost.** Up to 8 MB at each door. A client that moves between nodes has each of them do the reading. More than 8,192 partitions being searched at
once, or eight times in one partition, can make a search start again.
