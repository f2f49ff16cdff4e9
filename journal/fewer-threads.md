# Fewer threads, and fewer waits for memory

2027-01-08

A follower's eight pollers were each about 8% busy with readers, and together were woken 4,800 times a second. Those that serve only readers
now share as few threads as their load needs (`poll/carpool_linux.go`). With prefetching on the way from a frame to a reader's socket,
the four followers took 5.6 Xeon cores against 6.7, in one profile of each.
