# One run over several load machines

2027-01-04

`harrowgate.toml` needs about 10 cores of clients and 1.2 GB/s of deliveries, which is more than one 8-core machine has.

**Who starts what.** A coordinator that sends work to daemons is a way to run things on other machines, and would need
securing. Separate runs whose reports are added up cannot be audited, since each would find the others' entries invented,
and percentiles do not add. So each part is started by hand with the same file, and they exchange only a seed, a start
and their records. A digest of the workload catches a part that was given another.

**Dealing.** Every part makes every shard and reader from the same seed, and keeps each third. Dividing the counts and
rates instead would have given each machine its own busiest client, and a flatter Zipf curve overall.

**Clocks.** A message starts them, so parts differ by a one-way trip, and histograms are merged by their place in the
measured time. A part times only entries that it sent, which is a fair sample, since every part appends to every stream.
The audit loses something: it cannot judge real-time order between clients of different parts.

**Faults** on a given cluster are done by hand, at a time that `--start-at` fixes. Doing them from the run would need that
same channel to the servers. The price is that the run cannot tell whether they happened.
