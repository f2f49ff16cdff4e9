# H6: in a busy process, one Go client held up all the others

**How it showed.** A process with 100 clients and 60 busy goroutines on three cores saved nothing for 10 s, on a cluster with
no fault. Under the race detector it also failed `TestPromisesHoldOnOneMachine`.

**Cause.** Above 64 connections the client moved them to shared pollers, of which a small machine has one. A poller's step must
not block, but these steps take their client's lock. Whenever its holder was waiting for a processor, so was every client, and
the waits added up.

**Fix.** The client has no pollers. Each connection has its own two goroutines, however many there are. The load generator
still asks for pollers, through `Config.Dial`, as it did before.

**Test.** `TestAClientThatIsHeldUpHoldsUpNoOther` holds the locks of 119 clients and appends through one more. Without the fix
that append times out.

**Cost.** A process with thousands of clients wakes a goroutine for each message, and so uses more processor time. That was not
measured. No published figure changes, since the generator never used the client's own pollers.

**Review.** An independent review read the test for races, and repeated it on crowded cores, with and without the race detector. It found nothing.
