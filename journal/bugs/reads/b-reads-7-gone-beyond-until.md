# b-reads-7: HTTP said "gone" for an entry beyond `until`

**Found by** an independent test of reads. `from=1&until=3` gave 410 for index 6.

**Cause.** The door applies `until` itself, since a replica that is given it waits for the log to come so far. A replica that meets a removal with no entry to send sends only the refusal, so the door never saw the read pass its bound.

**Fix.** The refusal names the first entry that was lost, and all before it have been sent. If it is at or beyond `until`, the listing is complete.

**Test.** `TestAnHTTPReadIsNotStoppedByARemovalBeyondItsUntil`.

**Cost.** If the refusal was the read's only message, the door asks where the log ends, which needs a majority. A refusal for what `delete_old` took names no index, so that still gives 410.
