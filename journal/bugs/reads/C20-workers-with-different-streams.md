# C20: workers that select different streams skip each other's entries

**Current.** A cursor's first move must say which streams were read, or say `any`, so no worker with other streams skips entries unless a program asks for that.

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says that all of a group's workers must select the same streams. Nothing checks it, so a rolling change of a job's streams skips entries in silence.

**Cause,** from reading. A cursor is a position in the whole log, and does not record what was selected.

**Fix.** A cursor keeps a digest of its selection. A worker binds it before its first move, and the leader refuses that if the cursor or another shard of its group has another. `Process` and HTTP's reads refuse a bound cursor to other streams. To set the cursor frees it.
An HTTP read of a free cursor puts the digest in its `move`, which [now binds by itself](t-go-8-a-refused-append-binds.md).

| option (by reasoning) | why not |
| --- | --- |
| Bind at the first read | One look at the cursor with curl, or a misspelt query, would bind it. |
| A digest in every move | A new format for appends, for what is needed once in a generation. |

**The first draft** bound before it had parsed the append, so a malformed one bound the cursor. And with no leader, its bind answered "refused" to the retry of a keyed append that was saved.
The door then bound last, and answered "unknown" to a numbered append whose bind found no leader.
`TestCursorsThroughHTTPAndTheCommandLine` compares a first move's whole text, which now has the digest.

**Tests.** `TestAWorkerWithOtherStreamsSkipsNothingOfItsJob`, `TestHTTPPagesFromACursorKeepItsSinceAndItsStreams`. The simulator's workers do not bind.

**Cost.** A field in the row, and one more write for each cursor. To change a job's streams takes a set of its cursors.

**Left.** Moves that a program makes up itself, by `Batch.Moves` or with no `selection`, bind nothing.

`TestAnHTTPWorkerWithOtherStreamsSkipsNothingThoughMovesHaveNoSelection` is marked, and shows what is open of C20.

**Why that cannot be closed without a break.** Take one program that reads `a` and then `b` from the cursor, handles both, and makes up its move. Take a worker of `a` that moves so, while a worker of `b` has only read. The log gets the same requests from both,
and the first is right by the last release's manual. So any rule that stops the second stops the first: to refuse a move with no selection, to bind at a read, or to guess from the door's recent reads. None was built.

## The break is made

2027-01-10. The proof above shows only that a fix must refuse a program which was right before. That program gets a clear error at its first move, and needs one word. The wrong one skipped entries in silence. So the leader now refuses a move of a free cursor that has no selection.
`any` moves it and binds nothing. In the log that is one fixed even number, which no digest is, so moves keep their format. A small number such as 2 would not do, since an older client could have sent that, and its frame must still bind.
Go's moves had no way to carry a selection, and now have. The marked test now requires the refusal, and the simulator's ledger rejects such a move in any frame. It costs nothing.
