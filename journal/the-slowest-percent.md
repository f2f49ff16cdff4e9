# Where the slowest 1% of appends wait

2027-01-08

Waits are p50 / p99 in ms, of harrowgate.toml at its full rate. Each figure is one run unless it says otherwise.

## The method

A throwaway build logged every sixteenth append, every flush, every round of a stage that took over 2 ms, and every collection (`GODEBUG=gctrace=1`), on one clock.
For each kind of event it gave the share of the slowest 1% that overlapped one, beside the share of all spans of that length that did. `/proc/PID/task/*/schedstat` gave the waits for a core.

## Collections

On 24 shared Xeon cores with the data on tmpfs, 85% and 63% of the slowest appends overlapped a collection at the leader, against 2% by chance. One took 15 to 21 ms, every 1.5 s.
Half of its marking was the stacks of 4,000 goroutines that only waited for a poller to give their connection back. A polled connection now has no goroutine: the poller starts one when it is needed.
