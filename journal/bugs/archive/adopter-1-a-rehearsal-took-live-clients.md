# adopter-1: a rehearsal took live clients' appends

2027-01-09. Found by an independent test that played an adopter's first week.

**How it showed.** The standby's drill was rehearsed as documented, at the standby's addresses, which live clients list. Of 40 acknowledged bookings by new Go clients 9 to 15 were only in the rehearsal, and of librdkafka's 4 to 10.

**Cause.** A client that is told no cluster takes the first that has a leader. A rehearsal has the same authority and users, and served anyone. The earlier check lured only clients that had already chosen.

**Fix.** A rehearsal serves only a client that names its ID: in `Config.Cluster` or `--cluster`, in `Tideline-Cluster`, or within Kafka's `client.id`, which is the one thing that every Kafka client can be told to send.
`/readyz` follows that rule, so a balancer sends it nothing. A rehearsal may also not take a relay's own addresses, which would leave the live cluster without its standby.

The finding proposed only to refuse the live cluster's addresses, for Kafka and HTTP. But the log does not list relays, balancers or a host's other names, so that check alone would have been a guess.

The command that makes a rehearsal's seed also [put absent segments back](W13-rehearsal-in-the-live-archive.md) in the live folder, since the bytes are the same whoever writes them. That was wrong once there were erasures:
an old copy of a disk has what was purged. It now writes nothing, and reports the hole.

**Tests.** `TestARehearsalServesOnlyClientsThatNameIt`, `TestARehearsalMayNotTakeTheStandbysPlace`, `TestARehearsalsSeedPutsBackNoSegment`. The black-box check's client of a rehearsal now names it.

**Cost.** Scripts that check a rehearsal must name it, and its live page cannot show entries. A rehearsal beside an archive with holes keeps less than a real rescue would, and says so.
