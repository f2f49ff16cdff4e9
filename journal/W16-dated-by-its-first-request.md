# W16: a connection was dated by its first request (narrowed)

**How it showed.** A review found by reading that, with security, an old request could be saved twice.

**Cause.** The replica heard of a connection only with the first request after the login, which so dated itself.

**Fix.** The door greets the replica when the login ends. A node that freezes just then still dates it too late.

**Test.** `TestAConnectionIsDatedAtItsLoginAndNotByItsFirstRequest` fails without the fix. `TestAnOldRequestIsNotSavedTwiceThoughItsNodeFrozeAtTheLogin` is expected to fail.

[W12](W12-late-copy-of-a-renumbered-batch.md#review) has more.
