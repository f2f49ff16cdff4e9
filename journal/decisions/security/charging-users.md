# Charging each request to its user

## The problem

An independent review of a6f969f found that one ordinary user could stop the cluster in a dozen ways. They had two causes.
A request was charged for its bytes, though 310 bytes could hold a million headers and 22 could ask for every topic. And
every limit was either for one connection, of which a user could open 20,000, or for everybody, which one user could use up.

## The design

Each user has one account on each node, for all three doors (`transport/session/account.go`). Memory is charged by
`session.Cost`, and time is shared by deficit round robin wherever users queue for one thread.
[security.md](../../../docs/security.md#one-user-cannot-hurt-the-rest) lists the bounds. These were the choices. Only the chosen
side of each was built, so the reasons are arguments and not measurements.

- **Turns, not rate limits.** A token bucket needs a rate, and any rate that lets Harrowgate run as one user lets an attacker
  saturate the replica too. Turns need no number, and a lone user still gets everything.
- **A few workers for each user,** not a reservation before each read. A reservation is held for as long as a slow client
  takes to send. Without either, ten thousand connections all see room, and then all decode at once.
- **Hold reads back first, and close connections last.** Closing whichever session crosses the limit punishes the honest ones
  while the stalled ones keep the memory. So a user over its share has its reads paused, and its stalled connections closed.
- **The coordinator recounts** what each user holds at every sweep. Members leave in too many ways to refund each by hand.
- **The live page shows a certificate,** asked for only under a special server name so that browsers never prompt. To skip
  relays would have been shorter, but would have left them off the page, and still sent passwords to replicas.
- **Old header bombs are never decoded on a replica.** `_all` copies their headers as bytes, and HTTP streams them.

## Before and after

The review's reproducers, on five secured replicas with `GOMAXPROCS=4`, on a 32-core machine that other work kept at a load
of 20 to 80. So a pause is an upper bound. Each ran once unless it says otherwise. A bystander appends every 20 ms, and a replica is killed at 2.5 GB.
"Before" is a6f969f, run again here, or the review's own figure where marked \*. "After" is 6467eb9, which includes the fixes
to the feed, the state and the archive.

| reproducer | before | after: longest pause; largest replica |
| --- | --- | --- |
| poison-headers | killed, three times of three | refused; 65 MB |
| poison-consumer | three killed, no majority | refused; 46 ms; 59 MB |
| forward-bomb | 5.9 s and 1.0 GB to check; killed by four reads | refused in 70 ms; 31 ms; 50 MB |
| bombs saved by a6f969f, read at all three doors | | served; over several runs 51 to 148 ms; 306 MB |
| catalog, catalog-empty | three killed, no majority | 39 and 44 ms; 158 MB |
| delete-groups, coordinator | Kafka door still shut after 67 s | commits in 2 to 4 ms; 39 ms; 55 MB |
| close-reads | 15.6 s | 34 ms; 64 MB |
| join | a commit took 38 s | 2 ms; 33 ms; 44 MB |
| join-memory | 482 MB kept | 64 MB kept |
| slow-kafka | killed at 53 connections | 300 connections: 72 ms; 725 MB |
| slow-readers | 92 ms; 1,138 MB | 47 ms; 1,150 MB |
| allowance | 10.8 s | 60 ms; 348 MB |
| forward | term 1 to 37 | no election; 166 ms; 172 MB |
| healthz | 503 | 200 |
| relay | got the admin's password, retired an ID, removed a voter | no password; both refused |
| relay-fetch | all five marked data as damaged | none did; 33 ms |
| big-group | 8.9 s\* | 200,000 offsets refused; with 30,000: 42 ms; 189 MB |
| group-state (40 groups) | 1.2 MB each, without end\* | refused beyond 32 MB; 373 MB |
| snapshot (40 groups; two replicas are killed) | not resumed after 13 s\* | resumed in 1.3 s; 336 MB |
| expiry (shrunk limits) | no append ever again\* | 54 ms, and 1.3 s across a restart of all five; 510 MB |
| sizes | 152 to 443 B an item\* | 212 to 602 B, none of it at a quota; 778 MB |
| time, archive, archive-refound, modes | as the review says\* | right entry; damage reported; refused; 0600 |
| auth, preauth, logins, fuzz, archive-shared | held\* | held |

`expiry-pure` did not finish its 24 simulated hours in the 150 s that it was given.

## What our own floods found next

The reproducers were harmless after the first fixes. Floods from 300 to 2,000 connections of one user were not.

| flood | found | fix | then |
| --- | --- | --- | --- |
| 2,000 stalled readers of batches that expand to 8 MB | killed at 2.5 GB: sessions were ended only after the work was done | wait for memory before expanding; size the buffer once | 458 MB |
| DeleteRecords, 32,000 times one partition | 12 s, and elections: 12 bytes cost 50 µs on every replica | the leader's queue takes turns by user (1.6 s), and counts the work | 145 ms; 1.1 GB |
| tiny appends; appends of 500 KB | the leader's queue was fair only among connections | the same turns | 335 and 312 ms; 1.2 GB |
| status requests, never read | the poller spent its time on one user's replies | turns at the pollers | see below |

**A wrong guess.** Several floods seemed to pause the bystander for 1 to 3 s. It ran in the attacker's own process, and was
starved there. In a process of its own it waited 35 to 55 ms. The pollers' turns were built before we saw that, and two runs
each way show no clear gain: 84 and 364 ms without, 96 and 180 ms with. They stay because a round was otherwise unbounded.
Their cost, and that of the accounts, to Harrowgate's p99 has not been measured on a quiet machine.

## The search for expensive requests

`test/cost` counts basic blocks through Go's coverage counters, and bytes allocated, against a budget for each byte sent and
received. Go's own fuzzer looks for new paths and not for long ones, and processor time would make the test flaky.
It found that a line of a raw HTTP append allocated 1,060 bytes and was charged 512 (now 240), and that DeleteRecords was by
far the dearest request for its size, which led to the flood above.

Its first budgets were too loose: of three quadratic loops that we planted, it caught none. At 50 blocks and 200 bytes for
each byte it catches all three. It plays one connection against one replica, so it says nothing about crowds, or about
memory that is kept.

## Not solved

- Without security everyone is one user, so one client can still use up the shares of the rest.
- Strangers who keep a port's 256 or 1,024 places full can delay a health check by as long as the kernel's queue lasts.
- Kafka clients, and Go clients without `AvoidRelays`, log in at whichever relay the cluster lists. SCRAM would not help, since
  a relay has the file of users and can recover the client's key.
