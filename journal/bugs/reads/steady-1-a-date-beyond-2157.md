# steady-1: a date beyond 2157 crashes a node once it is put right

2027-01-09. Fixed. Found by an independent test of clocks under load, on real processes. 59dc9c7f has it too.

**How it shows.** A follower's wall clock reads 2312 for a second. When it is put right, the node panics with "the steady clock does not go back": 2 of 2 runs, and once under load. With 2122 it runs on.

**Cause,** from reading. `loop.now` in server/host takes both clocks from `time.Now`. Go keeps a monotonic reading only for dates up to 2157, so beyond that the steady clock follows the wall clock.

**Fix.** The loop reads the runtime's monotonic clock itself. `time.Since` was proposed, but fails a node that starts at such a date. `unix.ClockGettime` would add system calls to each turn.

**What is left.** Pacing, metrics and the HTTP door's dating of a request still use package time, and so follow the wall clock while it is beyond 2157.

**Cost.** A `go:linkname`, and one more reading of a clock for each `now`.

**Test.** `TestTheSteadyClockIgnoresADateBeyond2157`.
