# What many streams cost the leader's turn

2027-01-08

**The problem.** `shipments.toml` had 3.4 times the p99 of the same load on 500 streams, where the aim is 1.25. The [carrier's load](../decisions/state/cold-rows.md#measured) may have 1.5 times.
In both the leader's turn was the limit. For shipments it took 6 µs an append, of which about 4.2 were the state's.

The profile had no one cause. I had expected index blocks, which were a fifth. But half a million rows take 65 MB, and a generation had 48. So they turned every few seconds,
every append was looked up twice, and streams that are used every ten seconds went cold.

## The changes

Samples are of the leader's turn, over 6 s at 499 a second, on a Xeon that other work shared. Those from different runs differ by a tenth or so. The p99 was not timed for each change.

| change | its gain |
| --- | --- |
| A write is sifted only once the usual path has passed it over | shipments: 150 of 1,809 samples gone |
| What is planned for an older row is kept by its slot, and the table tells the planner of each new row. That replaced a map, a queue and a pass at settling | shipments: 65 |
| A generation has 96 MiB, and the older one is dropped once the young has 32. So twice the busy rows fit, in a third more memory | shipments never turns, and searches nothing |
| A quiet row's block is packed and absorbed without decoding | shipments: from 240 to 108 |
| Varints of such a row are read without branches | none that I could measure |
| Fetched rows, searches and newcomers are in small maps that take a known hash, and shrink after a burst | carrier: from about 150 to 60 |
| Sidings are found without a Go map, and a new stream's append is a row of an order | carrier: deciding from 655 to 522, and applying from 451 to 331, of which some only moved beside the helper's sealing |
| The older generation keeps its decoded rows, in place of encoding 8,192 in one turn | the worst second's p99 at 10 million from 39 ms to 28, in one run each |
| Blocks that searches read are used again | 180 MB a second less garbage, by arithmetic. Not timed |

## Together

`shipments.toml`, with everything on tmpfs, as p50 / p99 in ms. On 500 streams it has ten consumers of one stream in place of the thousand, so deliveries are equal. Each is one run.

| | before | after | on 500 streams | ratio |
| --- | --- | --- | --- | --- |
| 24 cores of that Xeon, 12 s. Other work on the turn landed in between | 3.2 / 7.5 | 2.0 / 4.7 | 1.7 / 4.0 | 1.17 |
| a 32-core EPYC VM, 20 s, without that work | 3.9 / 21.8 | 3.0 / 8.6 | 2.3 / 4.3 | **2.0** |
| the same, with 8 to 13 cores stolen | | 9.8 / 105 | 12.7 / 87 | |

## What limits the carrier

With a chance of 1/n for the nth stream, a third to a half of its appends are cold or new. Each of those passes through the queue twice, joins a job, and is loaded through the log.
That is about 5 µs of the turn against under 3 for a busy one, in a dozen parts of which none is a tenth. So the turn is three quarters busy, and every pause drains slowly.
The next step was to [search before the turn](../decisions/state/rows-found-ahead.md).
