# A load generator that stays out of its own figures

2027-01-04

All numbers here come from a 32-core VM that was busy with other work. They explain choices, and are not results.

**Scheduling.** 2,000 producers at 150,000 appends a second would need 150,000 timer wake-ups. Instead a few shards each
draw one Poisson process and then pick the client, which is the same distribution. A shard also does all the recording
for its clients, so the audit takes no lock. Go's timers can be a millisecond late in a quiet process, which is as long
as the wait being measured, so a shard sleeps the last 1.5 ms in a system call. Median lateness on `smoke.toml` was
0.10 ms. On `harrowgate.toml` the shards, the client's `Submit` included, were a ninth of the generator's CPU. Most of
the rest is the client's 5,000 sockets.

**Garbage.** A wrong guess: that 512 MB of ballast would do. Readers allocate about 2 GB a second on `harrowgate.toml`,
so `GODEBUG=gctrace=1` showed a collection every 0.4 s, each 20 to 40 ms long with assists. That is about 7% of the
time, so it would have set the p99 by itself. The ballast is now sized from the workload, and collections came every
6 s. The price is memory: 8 GB for that workload, capped at a sixth of what is free. The other ways out are a client
that reuses its buffers, and readers in a process of their own.

**Starting.** At first all 2,000 producers connected at the first instant of the warm-up. On a starved machine that
never settled: clients gave up on slow replies and dialled again, the process reached its limit of 20,000 sockets, and
138,000 more sat in TIME_WAIT. That was a real weakness of the client, which now widens its search slowly. But a steady
peak should not begin with a stampede, so clients now connect 32 at a time before the clock starts. Failovers still
test the stampede.

**Pauses.** The longest gap between any two answers ends when the *first* client finds the new leader. The benchmark
reports the longest that any *one* client went without, which ends when the last does.

**Two mistakes that real runs showed.** The usual p99 included the last second before a fault, whose appends were
caught by that fault, so a 410 ms pause was followed by "normal after 0 ms". And each linearizable read began where its
reader's subscription had come, so under overload it fetched the same backlog 50 times a second.

**Cleaning up.** No deferred call survives SIGKILL, or a panic in another goroutine, and a flood leaves tens of
gigabytes. A shell that waits on a pipe removes the directory whenever the process goes.

The ballast has since gone, with the garbage: see [cheap-clients.md](../clients/cheap-clients.md).
