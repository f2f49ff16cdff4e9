# H7: what is left of promise 5

2027-01-05

Each of these is open, and has a test in internal/sim/open_outages_test.go that is expected to fail. None loses anything.

**A client's own backlog.** Disks that are slowed by 300 ms hold a client's window at 32 KiB, so a client that offers 200 KB a second
falls ever further behind. With a window of 1 MB, five of six seeds keep up. No fix was tried: the small window is what keeps
a congested network usable, and the client cannot yet tell the two apart well enough.

**A light writer in an overload.** Small writes are served in the order that they came, at a proxy and at the leader. Closing the
front line once its oldest write had waited 100 ms was tried, and did not help: 27 of 40 seeds failed, against 25.

Writers that starve on full links were seen on real machines. The simulator did not show it: beside twice the load that the links
carry, a further client saved 20 appends in a row, each within 5 s, in all of 12 seeds.

`TestTheScarceResourceSetsTheRate` was near its limit for the link because it measured while the leader still took all writes
itself. With its warm-up of 2 s the busiest link is 91% to 97% full in 12 seeds, against a limit of 80%.
