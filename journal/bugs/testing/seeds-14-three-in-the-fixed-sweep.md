# Three failures in the fixed sweep

2027-01-10. The whole check of 883c0021 failed in three of Kafka's 3,200 fixed seeds, and in nothing else. All three were faults of the system. No judge, limit or seed was changed, and nobody else has reviewed the fixes.

| `sim --kafka --seed` | what broke | the cause | the fix |
| --- | --- | --- | --- |
| 427 | a power cut would put an intact disk in doubt | [slots that were allocated and not cleared](../recovery/N70-a-floor-record-that-is-gone.md#slots-that-are-not-cleared) | the seal waits for room |
| 2339 | a read was 5,269 entries behind, and 3 s later 5,523 | While any convoy was under way, a read that went alone rested for up to 450 ms a message, though the convoys were 5,000 entries ahead and would never reach it. | One that stands behind the convoy, and has been paced for twice the feed's patience, goes at the usual least pace. |
| 3166 | a linearizable read backward was given an erased entry | Its page was cut into stripes, which were not linearizable. One went to a relay that had not applied the erasure. | A linearizable read that names its own end stays so in its stripes, and when it moves to another node. |

My first guess for 2339 was the new express replays. None was running.

For 3166 I nearly loosened the judge, since the manual promises only that each node hides what it has applied. But a caller who erases and then reads linearizably would not expect the entry.

## What is left

- A linearizable read with no end of its own still goes on plainly after its first message (look-2). To keep every part linearizable would cost each stripe of each replay a round trip to the leader, and stop such a read while there is none. It would be better for the first message to carry the count of erasures, and for later parts to wait for that.
- A read that is ahead of a convoy which then turns elsewhere is still slowed, until it finds itself behind one.
- Many reads that are left behind now cost the disk more than one further scan. That has not been timed.
