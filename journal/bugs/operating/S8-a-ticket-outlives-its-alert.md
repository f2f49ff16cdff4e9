# S8: an HTTP connection outlives a TLS session ticket

2027-01-05

**How it showed.** The round `renewals` broke P66 at `0c452b7`, with seed 10201. On 1 of 54 connections, an HTTP door did not hang up within 3 s of a client's session ticket.

**Cause.** For a ticket, `crypto/tls` sends a fatal alert and fails only the present read. `net/http` reads in the background until just after it has answered. If that read meets the ticket,
it keeps the connection and reads the next request, which it can no longer answer. That was found by reading both packages, and fits a ticket that follows an answer at once.

**Fix** (`gate/tls.go`, `sendsFatalAlert`). The gate closes an admitted connection as soon as TLS has written a fatal alert, whatever its door does next.

**Test.** `TestASessionTicketEndsAConnectionThoughItsDoorReadsAgain`. Without the fix the door reads data after the ticket.

**Cost.** The gate looks at one more unexported field of `crypto/tls`.

**Review.** An independent review of `128691a` saw the test fail 20 times of 20 with the fix undone, and pass 20 of 20 with it. It found no race: TLS sets the field, and writes, only under its lock for output,
and the package passes the race detector. `Close` takes only the gate's mutex, which nobody holds while calling TLS. No honest connection is closed: only alerts set the field, and TLS writes no more data after a fatal one.
**It found one case that the fix misses.** The doors allow TLS 1.2, where a client's `HelloRequest` is answered with `no_renegotiation`. That alert is only a warning, yet it too fails just the present read and all later writes.
In a scratch test the gate left that connection open, and a door that read again got the data that followed. Closing on every alert but `close_notify` closed it.
The gate now does that (`TestEveryAlertButAFarewellEndsAConnection`, which tries the rule alone, with no connection).
