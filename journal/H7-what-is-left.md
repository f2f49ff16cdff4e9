# H7: what is left of promise 5

2027-01-05

Each of these is open, and has a test in internal/sim/open_outages_test.go that is expected to fail. None loses anything.

**A light writer in an overload.** Small writes were served in the order that they came. Now, once the first has waited 100 ms, each connection keeps one
write in the front line and the rest take turns (`thinFront`). And a write of up to 16 KiB is small even under the simulator's tiny limits, as it always was in
production. Together they took the test's plan from 31 failures in 40 seeds to about 10. In the one of those that was read, the writer's proxy gave its write up, and the
next turned it away as busy: the room that is kept for light writers had been used by the others' retries.

Writers that starve on full links were seen on real machines. The simulator did not show it: beside twice the load that the links
carry, a further client saved 20 appends in a row, each within 5 s, in all of 12 seeds.

`TestTheScarceResourceSetsTheRate` was near its limit for the link because it measured while the leader still took all writes
itself. With its warm-up of 2 s the busiest link is 91% to 97% full in 12 seeds, against a limit of 80%.
