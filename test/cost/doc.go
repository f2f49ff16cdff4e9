// Package cost bounds the work that requests take, by counts that are the same on any machine.
//
// The program in the folder steady counts the statements, allocations and syncs of an ordinary append, and the test holds
// them to budgets. It sees the core alone: the cost of sockets and threads shows in the stages that `tideline bench` prints.
//
// The package also searches for requests that cost a replica far more than they cost their sender, at all three doors.
//
// The search is the program in the folder search. It measures work by counting the basic blocks that a request runs, and
// memory by the bytes that it allocates, so its verdicts do not depend on the machine's speed. The test builds it with
// Go's coverage counters and runs a short search from a fixed seed, which always gives the same cases.
// `make fuzz` runs a long one from a fresh seed.
package cost
