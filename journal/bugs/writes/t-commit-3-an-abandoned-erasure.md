# t-commit-3: an abandoned erasure took entries that were appended after it

2027-01-09. Found by an independent test of commits, on real processes.

**How it showed.** A client sent `POST /v1/erase/T?all` to a follower that was cut off, timed out and closed. It erased again at the leader, and appended ten entries. The follower came back, and those were erased: 5 rounds of 5.
The same test had a setting land late, and a Kafka deletion (t-commit-5). [Dating each call](b-last-2-the-door-renewed-tickets-without-end.md) cured those two, 0 of 5, but not the erasure.

**Cause.** The door goes on after a close, which may be only a half-close. Erasures are exempt from overtaking, since two of them commute. But that is so only once their offsets are fixed. This one read the stream's end after the follower was back.

**Fix.** An erasure with no `until_offset` is refused if its end comes after the client's input has ended, and over 150 ms after the request. Nothing has been erased by then.
To let erasures overtake each other would have refused concurrent ones of different keys, and not helped a client that appends without erasing again.

**Test.** `TestAnAbandonedErasureTakesNothingThatWasAppendedAfterIt`.

**Cost.** A client that half-closes gets 503 if finding the end, or waiting for an open transaction, takes over 150 ms. The message says what to do.

**What is left.** A client that gives up and leaves its connection open cannot be told from one that waits. Its erasure can still begin for 5 s.

`TestAnErasureThatIsGivenUpOnAnOpenConnectionTakesNoNewerEntry` shows what is still open, and is expected to fail.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
