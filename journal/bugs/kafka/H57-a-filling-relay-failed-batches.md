# H57: a relay that was filling in failed new Kafka batches for good

2027-01-06. Fixed. No release had it.

**How it showed.** An independent test of [H55's fix](H55-a-restarted-node-failed-a-new-batch.md) found it on real processes. Just after a relay was emptied, 32 to 40 of 40 producers that raised their epoch through it got a final error. Nothing was lost or doubled.

**Cause.** A relay is admitted before it has filled in. A read back of a batch in its gap was `Unavailable`, which the door takes for entries that may be gone for days.

**Fix** (`feed/request.go`). A read back that began while a gap was being filled fails as `Busy`, so the client sends the batch again. A gap that has been looked for in vain is still final.

**Test.** `TestARelayThatIsFillingInPutsOffAReadBack` fails without the fix.

**Cost.** Such a batch waits for the fill, or for its client to change nodes.
