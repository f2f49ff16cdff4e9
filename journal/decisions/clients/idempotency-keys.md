# An idempotency key is a client ID that its first append opens

2027-01-08.

**The problem.** `Idempotency-Key` was ignored, so a client that relied on it had its repeats saved twice. An independent review found it.

| option | why not |
| --- | --- |
| A cache in the door | A retry goes to another replica, or comes after a restart, just when it matters. |
| A named client ID for each key | Those never expire. A user would reach the quota of two million, and stay there. |
| Open an issued ID first | It costs a second commit, and the log would still have to map the key to the ID. |
| A table of keys | A second copy of the digests, charging, expiry and snapshots that client IDs have. |

None of those was built. **The choice:** the door turns the key into the ID `~key:` and 128 bits of its SHA-256, with the user's name, and the append is number 1. To the rest of the log that is an issued ID. It is private to its user,
counts as one client ID and about 100 bytes, and expires after a day, or after five minutes under pressure. The planner differs in two places: a missing row means new, and an append that meets a planned
expiry is told to try again. No stored format changed.

**Limits.** After its expiry or a restore a key is new again, as docs/http.md says. With the default quotas about 1.7 million keys fit, and each is kept for at least 5.6 minutes. That is about 5,000 a second by arithmetic, and beyond it
appends get `over_quota`. Faster writers should number their appends. A user's keys can make that user's idle issued IDs expire early.

**Tests.** `TestAnIdempotencyKeySavesOnceUntilItExpires` goes through a follower's door. `TestAKeyIsSavedOnceBetweenExpiries` mixes repeats with planned expiries and restarts.
The simulator's seeds draw no keys: its ledger holds that an ID never returns.
