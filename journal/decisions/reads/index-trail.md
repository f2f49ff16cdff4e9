# A read keeps the index blocks that it last passed through

2027-01-04

## The problem

The simulator's Kafka consumers had only to keep moving. Given 60 seconds in all to catch up after the last heal, they
failed in 8 of 400 seeds, all reading from the archive. The traces showed why: each message walked down the stream's index
from its roots, and in the archive each block is a round trip. A reader with little credit paid five to ten for one batch.

## Options

- **A cache of blocks for the whole replica.** Jobs share no mutable memory, so it would be copied on each change, and
  3,000 readers of different streams would turn it over at once. Not built.
- **Each read keeps up to 32 blocks from its last job.** Chosen. Blocks never change and were verified when first read.
  A read at the live tail keeps none.

That left 4 failures in 400. Those were the model's: its consumers moved to another broker for one fetch in four, and
mostly asked for a few bytes, while the door had entries waiting. They now stop both once the faults are over, and the
limit was met in each of the next 9,600 seeds.
