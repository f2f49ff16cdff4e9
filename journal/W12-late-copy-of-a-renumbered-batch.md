# W12: a batch was saved under two epochs

2027-01-05

**How it showed.** `tideline sim --kafka` found a batch in the log twice under seeds 1318, 1407 and 2221, at 9a187f4.

**Cause.** A producer that starts again at number 0 is refused, so that it raises its epoch and sends the batch again
([L1](L1-producer-starts-again.md)). That refusal rests on the producer's row. If the row expired just then, a late copy of the refused batch, from a dead
connection, passed for a first batch and was saved. The renumbered one was then saved too.

An independent review of a first, narrower fix found another way, which needs no expiry. Batch n never arrives, and n+1 is refused as a gap. The client gives up on n, and sends n+1 again
as number 0 of a new epoch. If late copies of both come first, n+1 is saved under both epochs.

**Fix.** A number 0 of a new epoch is answered as unknown if its contents are in the producer's window, and it is dated no later than what is saved
(`mayFollowItsCopy` in state/producers.go). In the other order there was no fault, since the late copy's epoch is stale.

**Tests.** `TestALateCopyOfABatchThatWasRenumberedIsNotSavedBesideIt` and `TestALateCopyOfARenumberedBatchIsNotSavedBehindAnother`, which both fail without the fix. The three seeds are among those that
`make sweep` runs. The second case is shown in the planner only: the simulator's producer never gives up on a timeout.

**Cost.** In that race the client fails one batch, which is in the log. A producer that repeats the same contents under the same timestamps can fail up to five after it raises its epoch. No format changes.
