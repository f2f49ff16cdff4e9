# Any user could grow the state without limit

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A consumer made a state of 394 MB in 7.5 s, and appends then had not resumed 13 s after a fault.

**Cause.** Streams, client IDs, topics, groups and offsets were charged to nobody.

**Fix.** Each has a [quota](../../decisions/security/quotas.md), and their sum is held to 192 MB.

**Test.** `TestEveryKindOfRowHasAQuota`, `TestTheDefaultsAllowAMillionStreamsAndClientIDs` and `TestEveryDoorRefusesAUserWhoIsOverAQuota`.

**Cost.** State format 3, and commands that name their user.

**Review.** In the first reproducers the growth was refused. With 25 large groups and two replicas killed, appends resumed in 1.3 s. No quota bounds
the bytes that a user appends.
