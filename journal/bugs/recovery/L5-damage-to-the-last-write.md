# L5: a flipped bit in the last write lost an acknowledged entry

**How it showed.** With 4 and 5 down, 1, 2 and 3 acknowledged an entry and crashed. One bit of it flipped on 3. Replica 3 "cut off an
unsynced tail" and resumed with 4 and 5, and the two intact holders later dropped their copies.

**Cause.** A frame was acknowledged after one sync. Nothing on the disk said that this sync had ended until the next write, or
the next manifest a second later. Until then a bad checksum could be a tear or damage, and recovery took it for a tear.

**Fix.** Every flush that writes frames ends by writing and syncing a manifest whose floor is above them, and only then are they
durable. Whatever fails its checks below the floor is damage, and the disk is Lost. Whatever lies beyond was never acknowledged.
Relays keep the single sync, since no commit rests on them.

Two cheaper ways were rejected. Judging each sector assumes that a device tears only between sectors, and misses a write that
it lost whole. Distrusting every torn disk would stop a cluster after an ordinary power cut, against promise 5.

**Tests.** `TestDamageToAnyBlockIsHarmlessOrNoticed` no longer leaves out the last write. The scenario `last-write-damaged` is the
story above, and one in 16 of the seeds with five replicas may open with it. The checker no longer counts such damage as a
rollback, and rehearsals flip bits in the last write too.

**Cost.** A second sync, and 8 KiB, in every flush. On the simulated rack, whose sync takes 2 ms, a lone client's median rose from
under 3 ms to 4.65 ms, and Harrowgate's p99 from under 8 ms to 10.6 ms at the same rate. A client that keeps few appends in flight gets
up to half the throughput. The figures of real machines in docs/performance.md were taken before this. No format changed. The last write
of an older version has no floor above it until this version has started on it once.

**Review.** An independent review ran the first reproducer again, and it held.
