# H24: a full relay stayed full

**How it showed.** Its disk filled before it had copied the record of what is archived.

**Cause.** A relay without room leaves its source, so it never learned what it might drop.

**Fix.** After 20 s it reads that in a snapshot.

**Test.** `TestAFullRelayDropsWhatIsArchived` fails without it.

[H1](H1-full-disks.md#h24-a-full-relay) has the cost.
