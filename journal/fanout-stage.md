# The fan-out stage

2027-01-08

## The problem

The median delivery trailed its append by 10 ms even when all was well. That was the rest between two messages to one read, which reached its
limit of 18 ms with 256 readers a node: Harrowgate has 750. And each message was planned through the index, on the thread that acknowledges frames.
