# W8: an ID that was not yet issued was called retired

**How it showed.** `DELETE /v1/clients/~2` said "retired" before that ID was handed out. It was then handed out, and worked.

**Cause.** An issued ID without a row was taken to have ended.

**Fix.** A number above the last one issued gets the new code `NotIssued`, for an append, a retirement or a question. That is 400
`not_issued` over HTTP, and `ErrInvalid` in Go.

**Test.** `TestAnIDThatIsYetToBeIssuedIsNotCalledRetired`.

**Cost.** One more code in the protocol.
