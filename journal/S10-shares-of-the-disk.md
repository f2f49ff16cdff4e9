# S10, S11, W27: three faults in the shares of the disk

2027-01-05

An independent review found these in [the fix of S6](S6-quotas-add-up.md#one-user-filled-the-disks), before it was released. Each test was seen to fail without its fix.

| | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| W27 | A leader that had been replaced, and did not know yet, refused the retry of an append that its successor had saved. | It answered at once, as for full disks, which can commit nothing. | The refusal waits for its round, which confirms the leader. | `TestADeposedLeaderDoesNotRefuseTheRetryOfASavedAppend` |
| S10 | A lone user was refused although retention dropped as much as it wrote. | The counts started again only within this replica's own `retain_mb`. Under `delete_old` the largest counts, so they grew for ever. | Each dropped segment is taken off every count. | `TestWhatRetentionHasDroppedCountsAgainstNobody` |
| S11 | A small append was saved just after a large one was refused. A Kafka producer without idempotence would send the large one again, out of order. | The size of the write counted toward the share. | Only what the user has written counts. | `TestNoSmallAppendOvertakesALargeOneThatIsBeyondTheShare` |

**Cost.** Such a refusal takes a round trip to a majority. A user can pass its share by the writes that it has in flight. While a slow archive
still frees segments, each of several heavy users is credited with all of them.

When room comes back in the middle of a pipeline, a later batch can still be saved before a refused one is sent again, as after full disks. Numbered appends and idempotent producers keep their order.
