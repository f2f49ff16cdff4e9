# W16: a connection was dated too late

**How it showed.** A review found by reading that, with security, an old request could be saved twice.

**Cause.** The replica dates a connection when it takes in the door's greeting. At first that was sent with the first request after the login, which so dated itself. Then it was sent as the login ended.
But the client had its answer by then, and could produce. A node that froze with the greeting still in its inbox gave those requests the date of its thaw.
Without security the same went for the answer to `ApiVersions`, which did not wait for the replica either.

**Fix.** The door greets the replica and waits for its welcome. Only then does it write the login's last answer, or read a connection that has no login (`greet` in kafka/connection.go).
So the date is taken before a client that waits for its answer can have produced, wherever the node freezes. No clock is involved.

**Test.** `TestAClientIsNotLetInUntilItsConnectionIsDated` fails without the fix, with both kinds of login and with none. It holds the greeting back from the replica, as the freeze does.
It replaces a test that was expected to fail, which handed the replica a late greeting and had no door to prevent that. `TestOnlyANewConnectionBeginsAForgottenProducerAnew` shows what the date then does.

**Cost.** A new connection waits for one turn of its replica before its first answer, or its login's last, and is closed if that takes 30 s. One that sends nothing now has a session at the replica too. No format changes.

[W12](W12-late-copy-of-a-renumbered-batch.md#a-request-that-outlasts-the-row) says what the date is for.

**Review.** An independent review found no fault. With security the wait begins only after the login and the user's admission, so a stranger gets no session. Without it a connection could already be held as long, by any request that needs the replica.
Java, librdkafka, kafkajs, franz-go and sarama passed their trials, and the watchdog its tests.
