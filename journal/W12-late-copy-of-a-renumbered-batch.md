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

**Review.** An independent review found that the fix covers only a late copy that is alone in its epoch. Let batch n never arrive, and n+1 be refused, as a gap or because its producer may have been
forgotten. The client gives up on n, and sends n+1 again as number 0 of a new epoch. If late copies of both come first, from a dead connection, n+1 is saved under both epochs. The gap needs no expiry.
That is open (`TestALateCopyOfARenumberedBatchIsNotSavedBehindAnother`). It is shown in the planner, and not with a stock client, and the simulator's producer never gives up on a timeout.
No fix has been tried. One would be to screen a new epoch's number 0 whose digest is anywhere in the row's window.

By reading, the fix leaves no producer stuck. It refuses only the very contents and times of the one saved batch, so any other batch is saved as number 0 of that epoch or a later one.
