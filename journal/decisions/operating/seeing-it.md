# Metrics, the live page and verify stay off the replica's goroutine

2027-01-04

**The problem.** At 400,000 appends a second the replica's goroutine has 2.5 µs for each, and the p99 wait is the figure
that an operator most needs.

**The wait.** A Prometheus histogram costs several atomic operations and a reading of the clock for each append. Timing
one append at a time for each session is cheap, but counts a long stall once. Instead the session notes when a batch of
requests arrived, on the connection's goroutine, and the hub counts each result in a plain array under a lock that it
already holds. `BenchmarkTally` gives 15 ns an append on a busy 32-core VM, which is 0.6% of the budget. The whole
system was not measured with and without it. Everything else is a status request at each scrape.

**The page** could poll each replica from the browser, which would outlive any of them. But that needs cross-origin
rules, a login for each replica, and a route to all five where an operator often has a tunnel to one. So the serving
replica asks the others as the browser's user, and if it dies the page moves to another. Listing topics the way Kafka's
clients do walks up to 16,384 streams in one turn, so the page has a sample of 256.

**Verify** could have compared frames' checksums, which would be faster, but would say nothing of what readers are
given and could not name an entry. Reading five copies to the operator's machine does not scale. So each replica hashes
its own entries in its HTTP door, and the command halves a stretch that differs. On a log of 10 million small entries,
on the same busy VM, one entry took 25 to 29 ms with the start of the program, and the whole log 2.5 s.

**What failed.** Verify first found the replicas with the client's `Status`. In the test, where an impostor claims to
lead a cluster of one, the client believed it and forgot three real replicas. Verify now takes the members from the
first replica that it asks, and goes to each directly.
