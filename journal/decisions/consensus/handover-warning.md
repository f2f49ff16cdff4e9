# Warning clients of a handover

2027-01-04. A client now stays with its node when the leader changes: see [writers-choose-by-latency.md](../writes/writers-choose-by-latency.md).

## The problem

A handover may pause a client for 50 ms. With 2,000 producers the longest pause was 62 to 142 ms, although the replicas'
logs show that the election takes 5 to 8 ms. The rest was 2,000 clients learning of the new leader from a refusal, and all
dialling it while their writes waited.

## Options

1. **A standing connection to an heir.** It doubles the idle connections, and helps only if the heir is who takes over.
   Not built.
2. **A warning.** The leader names its successor to every writer, and goes on serving for 0.1 ms for each of its
   connections, up to 200 ms. The successor tells those that have connected when it leads. Built.
3. **The same warning for a silent leader.** Followers agreed on a favourite after 300 ms, named it to their clients and
   let it stand first (`b978bd1`). The pauses for a frozen and a cut-off leader were 1,320 and 1,350 ms in one run, and 890
   and 1,080 in another, against 925 and 1,050 without it. The election comes at about 700 ms, and the rest is the
   producers' backlog, not their dialling. Removed.

The warning is an ordinary `Pong`, which a client asks for by setting `Watch` in a `Ping`. The same request makes any
replica tell a searching client of the next leader at once, where it used to poll every 50 to 100 ms.

The price is that a shutdown, or a move away from a slow disk, begins up to 200 ms later. Appends flow meanwhile, since
a commit does not need the leader's disk.

## Readers of a slow disk

Once the leader with the slow disk had handed over, producers were well. But it soon had 32 MiB unsynced, took no more
frames, and kept its own readers waiting for 1.5 s. A follower that has lacked something committed for 300 ms now says so
in its `Pong`, and readers move to one that does not. They do not move to the leader for that, because under overload
every follower may be behind.

[docs/performance.md](../../../docs/performance.md) has the figures.
