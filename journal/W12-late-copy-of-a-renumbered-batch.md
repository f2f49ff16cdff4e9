# W12: a batch was saved under two epochs

2027-01-05

**How it showed.** `tideline sim --kafka` found a batch in the log twice under seeds 1318, 1407 and 2221, at 9a187f4.

**Cause.** A producer that starts again at number 0 is refused, so that it raises its epoch and sends the batch again
([L1](L1-producer-starts-again.md)). That refusal rests on the producer's row. If the row expired just then, a late copy of the refused batch, from a dead
connection, passed for a first batch and was saved. The renumbered one was then saved too.

**Fix.** A number 0 of a new epoch is answered as unknown if it has the contents and times of the only batch of the last epoch, and the producer may have been
forgotten (`mayFollowItsCopy` in state/producers.go). In the other order there was no fault, since the late copy's epoch is stale.

**Test.** `TestALateCopyOfABatchThatWasRenumberedIsNotSavedBesideIt`, which fails without the fix. The three seeds are among those that `make sweep` runs.

**Cost.** In that race the client fails one batch, which is in the log. No format changes.
