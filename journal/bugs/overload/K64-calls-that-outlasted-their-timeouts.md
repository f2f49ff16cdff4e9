# K64: calls outlasted their timeouts

**Found by** the black-box check, once, on a starved machine: a call ended 2 s after its timeout. That record was not kept. So every wait on a call's way was read, in the Go client and the HTTP door, and the likely ones were staged.

| call | cause | seen |
| --- | --- | --- |
| An HTTP write, while earlier ones fill the user's request memory | `Session.Wait` had no limit, and the caller's timer ran on the same goroutine. | With `timeout=500ms` it took **33 s,** was then sent, and was answered as unknown. |
| An HTTP append of a user with a rate, or with moves; a `PUT` or `DELETE` of a cursor | Each step had the whole timeout. | By reading. |
| Go's `SetCursor` and `DeleteCursor` with no deadline | The same, in a loop that lasts while workers move the cursor. | With a timeout of 1 s, the minute for which a stub went on. |

**Fix.** The wait for room ends with the call. The write has not been sent, so the caller is told that it was refused as busy: 503 after 0.51 s. A call of several steps shares one timeout (`shareTimeout`, at both doors).
Reads and erasures keep one for each step, since they may rightly take any time.

**Tests.** `TestAnHTTPAppendThatWaitsForRoomKeepsItsTimeout` and `TestAChangeOfABusyCursorKeepsTheClientsTimeout`. The second row has none of its own.

**Cost.** An overloaded door refuses appends that it used to send late.

**A wrong guess.** That calls which time out together queue for the Go client's lock. On busy cores 20,000 appends, conditional appends or `End`s of one client ended within 0.33 s of their timeouts.
But each step of the client walks all of its open queries, so 20,000 `End`s at once on one client did not all finish in 10 s on a healthy cluster. That is a matter of speed, and was left.

**What is left.** The first sighting may have had none of these causes. A process that is not given a processor cannot keep a timeout, and the check excuses only stalls of over 250 ms.
