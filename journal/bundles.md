# The bundle, from the listener to the answer

2027-01-08

**The problem.** At `c9658bc` the leader's turn took 6 µs an append, and harrowgate.toml allows 6.7. An independent review put 1.5 of them in taking
an append in, queueing it, checking the disks' room and answering it. Each append was an event, a place in a queue, a result and a message for the courier.

## The design

A poller checks its connections' appends and copies each user's into one `wire.UserBundle` for each round. The replica works on *stretches*: ranges of one bundle.
A stretch is queued, decided and answered as one thing. The answer is one `replica.Answer`, which points at the planner's outcomes, and the poller that made the bundle turns it into replies.

- **Fairness stays for each connection,** since without security all clients are one user. Under a normal load a bundle joins the front line whole. Once any connection
  has a backlog, bundles are dealt out write by write, and neighbours join up again. The other choice was to take turns by bundle. That is simpler, but a light writer would then wait behind every
  heavy one on its poller.
- **One path.** A Kafka produce or an HTTP request is a bundle of one `Submit`. A proxy forwards ranges of its bundles, and the leader's connection decodes them off the turn. Any other write is a bundle of one.
  So `write` and `ticket` are gone, and so is the prefetching that followed their pointers.
- **Answers travel with the other messages for clients,** and are only then posted to their poller. So a `Welcome`, or the proof of a new term, is never overtaken. Proofs are still chosen on the turn,
  at one look-up for each connection of a stretch.
- **Order.** A session's ping or read first hands its open bundle over. A connection that has been turned away has its later appends dropped, which takes a look at each write only while there is such a connection.
- **The simulator** gathers each round's appends in the same type, and uses a spent bundle again at once. Its lockstep driver sends single writes.

A relay's bundle with an invalid append is now unreadable as a whole, where that append alone was refused. An honest relay never forwards one.

## What went wrong

- **A poller slept with answers posted to it.** Only the first task rang, and the round's second pass over its writes could swallow that ring. Under load the next event hid it.
  One test hung now and then, and the simulator, which has no pollers, could not see it. A poller now looks before it sleeps.
- **Pollers were kept few,** at two and one more for each 400 connections, to save wake-ups. So positions.toml had most of its 200 busy connections on two.

## Left as it was

Writes still wait in three fair queues: a poller's turns, the inbox and the replica's. Each guards a different thread. A retry can still be answered in four places (`answerRetry`, repeats.go,
recalls.go and the planner), each for a client with a fixed timeout. A proxy still tracks, and is answered for, each write by itself.
