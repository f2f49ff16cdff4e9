# W58: a conditional append overtook the failure of one that gave up waiting for room

2027-01-06. Fixed.

**How it showed.** An independent review suspected it, by reading, and a test confirmed it. One goroutine's conditional `Submit` waited for room in the client's buffer, and another's, on the same stream, waited behind it.
The first gave up, and now and then the second was sent. `Submit` promises that it is refused: a rival's entry may have made its condition true.

**Cause.** The turn to get room was a channel, apart from the client's lock. An append gave up its turn, or its place in the channel's queue, and only later took the lock to note its failure.

**Fix** (`client/submit.go`). The line for room is a list under that lock. An append joins its chain and the line in one step, and leaves the line in the same step in which it is submitted or its failure is noted.

**Test.** `TestAnAppendThatGivesUpWaitingForRoomStopsThoseBehindIt` stages it 2,000 times in virtual time, since the order is the scheduler's. It failed in 3 runs of 3 without the fix.

**Cost.** Two more small allocations for an append that waits for room. Not measured. Go programs must be built again to get the fix.
