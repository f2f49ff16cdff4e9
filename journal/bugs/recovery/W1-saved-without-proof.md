# W1: "saved" for an append that was in no log

**How it showed.** A writer stood still with a try in doubt, and its replacement made six appends under the same client ID. The
first writer then woke, and was told "saved".

**Cause.** Beyond the remembered window any used number was answered as a success. The simulator had found it, and its check was
relaxed in 0a70ecb.

**Fix.** Saved needs a matching digest, which covers the streams and now has 64 bits at every door (it had 32, and 16 for Kafka).
Without one the answer is `Unchecked`: nothing is added, and the outcome is unknown. That is `ErrUnchecked` in Go, 504 `unchecked` over
HTTP, and "unchecked" with exit code 4 from `tideline append`. `Receipt.Forgotten` is never set. The simulator again holds every success to the
ledger, whose idea of contents now includes the stream.

**Tests.** `TestARetryBeyondTheWindowIsNotCalledSaved`, `TestNoOtherBatchPassesForARetry`, the client's script `unchecked`,
`TestTwoProcessesWithOneClientID`, `TestALongImportCanBeRunAgainButIsNoPlainSuccess`, and the planted bug `unchecked-called-saved`.

**Cost.** A second CRC over each numbered record, and 4 more bytes in each append and each remembered result; speed was not measured.
A client ID is still charged 64 bytes, and can take about 80. To run an import of over 1,024 lines again completes it, but exits 4.
Appends from before the upgrade have no usable digest, so their retries are unchecked too.

**Review.** The `twins`, `recreate` and `expiry` rounds of `make promises` held, and `make clients` passed.
