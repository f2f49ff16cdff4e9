# K61: each lost bundle costs a proxy's whole timeout

2027-01-09. **Open.** Found by the simulator: `sim --scenario everyone-mediocre` misses under 2 seeds of 200 (86 and 177). Seed 49 passes at present, by a reshuffle.

**Cause.** Every link loses 5% of its messages, and a commit takes 0.5 to 0.9 s. Under seed 86 the `Forward` that carried one append was lost twice in a row, at two proxies. Nothing tells a proxy so. They waited 2.2 and 1.6 s before they said "unknown", and the third try was not answered in the 1.2 s that were left.
Over TCP a message is lost only with its connection, or from a full queue.

**Tried, and not kept.** The leader sees a gap in a proxy's bundle numbers, so it sent the missing range back, and the proxy ended those writes at once. One seed of 200 then missed, which cannot be told from two.
A gap shows only when a later bundle follows, so it does nothing at a quiet proxy, like the second one here. Nor does it help when the result is what is lost.

**Next.** Let probes carry the latest bundle's number, and their answers the oldest write that the leader still holds. That would show both losses within one probe.

**Test.** `TestAnAppendIsSavedInTimeThoughItsBundlesAreLost`, which is marked, and has an outer bound.

## Two other seeds of `0290201e`

Each misses the simulator's 3 s for an append in a sound majority. Neither is fixed.

- `--kafka --seed 920000689`: a proxy and then a relay answered "unknown" for 2.4 s, and the client then found its ID retired, and needed two more commits. Why they had no result was not traced.
- `--rescues --seed 910001976`: the leader held an append for 3 s, while the latency that it reported rose by 0.1 s a second. That looks like the known leader with a slow clock.
