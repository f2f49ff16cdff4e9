# H7: a client that backs off never found room in a full queue

**How it showed.** Seed 1811 with `--kafka` at `1bff446` broke promise 5. The leader was elected after 1.6 s and committed all the
time, but for the other 3.4 s it answered `busy` to every try to open the probe's client.

**Cause.** A full queue keeps some room for connections that have no line of their own. Small writes wait in the shared front line,
so the Kafka clients' connections qualified too. They retry at once, and took each place as it came free. The probe backed off to ten
tries a second, and each met a full queue.

**Fix.** A connection that has had every write refused for a second, and has no line of its own, may put one write in a further eighth
of the queue's limit. That ends short of the room for users who have little. No wait is shortened, and a queue that refuses nobody
for a second behaves as before.

**Tests.** The scenario `starved-by-eager-retries`, which fails without the fix, and `TestAConnectionThatIsAlwaysRefusedGetsRoomInTheEnd`.
The fix changes the seed's run before the outage, so it was also tried switched on in the seed's last term
alone. The run was then the same until 11.8 s, and appends resumed after 2.9 s.

**Cost.** A node remembers up to 4,096 refused connections. With more than that it forgets them, and they may get no help. A light writer
can still wait long for its turn in the queue, so the README's row on overload stays.

**Review.** An independent review found no way to reorder a connection's writes, since the reserve changes only what is admitted, nor to pass the bounds on memory. It starved a connection in two ways, each for as long as it tried:

- Eager connections are starved too, once there are more of them than the queue serves in a second. They then filled the reserve, and took each place in that. Now half of it opens after a second, and the rest as the wait grows,
  so whoever has waited longest finds room. That wait is as long as the eager ones' own, which has no bound.
- A client that paused for over a second between tries, as Kafka's may, began its wait again each time. The pause may now be 6 s.

`TestAConnectionThatBacksOffIsNotStarvedByTheStarved` failed in both ways before. A client that makes a new connection for each try still gets no help.

**After an outage.** The plan `overload-after-an-outage` misses promise 5 under seed 125, for the same reason. A leader is elected after 1.2 s and keeps its term, but the backlogs fill its queue,
and it answers about 1,000 writes a second with `busy`, the probe's retries among them. The probe is answered after 5.5 s, as a repeat of an append that was already saved. If it is allowed that long,
the rest of the run passes every check, so this is only a delay. `TestAppendsResumeWhileBacklogsDrain` is expected to fail.
