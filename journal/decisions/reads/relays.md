# Relays

2027-01-04

## The problem

Four followers can send about 4 GB/s between them, and every byte that they send competes with the appends that they
must acknowledge. 3,000 readers of everything at only 5,000 entries a second are 15 GB/s. Read capacity has to grow
without the leader doing more, and without a second implementation of storage, catch-up or reads.

## Options

These were compared by argument, and only the last was built.

1. **A learner that is never promoted.** No new code, but the leader feeds it, each is a change of membership, and it
   holds frames that may be truncated.
2. **A cache that is an ordinary client,** reading everything and serving it again. It needs no new protocol. But
   deliveries lack the index blocks, topics and groups, so it would need its own index and could not answer Kafka.
3. **A node that is fed only committed frames, by anyone who has them.** The frames, their positions and the state are
   a replica's, so the store, snapshots, filling, scrub, feed and all three doors needed no change beyond a few lines.

## What follows from "only committed"

Any source is as good as any other, so changing source is only a message that says where the relay's log ends. A relay
never truncates. Nothing that it forgets matters, so an empty, copied or rolled-back directory needs no protocol.

**A linearizable read** goes to the source, which begins one of its own and answers with its commit position when that
is ready. The leader sees only its followers' queries, which already share rounds. **Admission** is the same thing: a
relay answers readers once a linearizable read that began with its run is ready.

**The IDs from 1001 are relays'.** A flag would have had to be tied to the certificate, the hello and every envelope. An
ID is tied to them already, and one branch at the top of `Receive` keeps everything from a relay away from terms, votes
and the roster. That matters: the roster counts whoever is in touch toward "a majority could elect a leader".

**Nothing about relays is in the log.** Each visits every replica 2.5 times a second, and is listed for as long as it
does. That is all that it costs the leader, which needs the list to steer Kafka's fetches. The price is that a dead relay
vanishes from `status` instead of showing as unreachable.

**The tree** is worked out by each relay from the same two lists: four to a follower, and then four to a relay, in order
of ID. Asking sources for their load would have had 32 relays that start together all pick the same one.

**Readers** give each relay a random place in their own order, as they do replicas, and move when a fit one comes before
their source. So a new relay takes its share and nobody else moves. With as many relays as followers, the followers are
left alone.

## Wrong guesses

- I told only sessions that had read about new relays, to spare the leader's producers. The simulator found a client that
  waited for a named relay, and so had never read, and never learned its address. The list now rides ahead of a `Pong`.
- A client believed whichever list came last. A relay that had just started knew few others, and a sixth of the readers
  in a test on real processes stayed on the followers for good. It now believes its own source, which keeps it told.
