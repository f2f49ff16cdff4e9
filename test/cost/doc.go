// Package cost searches for requests that cost a replica far more than they cost their sender, at all three doors.
//
// The search is the program in the folder search. It measures work by counting the basic blocks that a request runs, and
// memory by the bytes that it allocates, so its verdicts do not depend on the machine's speed. The test builds it with
// Go's coverage counters and runs a short search from a fixed seed, which always gives the same cases.
// `make fuzz` runs a long one from a fresh seed.
package cost
