# Blocks that cannot be read

2027-01-04

## The problem

A device that answers a read with an error, rather than with wrong bytes, made a replica refuse to start if the block was
in the manifest, the checkpoint or the log after it. The design asks for repair with no operator. We had left it so for
fear that one passing fault on shared storage would make three replicas Lost, which ends a cluster.

Elsewhere in the log it was repaired, but coarsely: the error covered a whole read of 2 MB. Copies that each had a bad
block in the same 2 MB could give one another nothing, and the repair wrote good frames again.

## Options

1. **Treat the block as garbage,** and let the stamps decide. One mechanism, and wrong: in the last batch a passing fault
   would pass for a torn write, and three replicas would cut off what they had acknowledged.
2. **Tell a bad sector from a passing fault,** by retries and by reading other blocks between them. Any such test is a
   guess, and a wrong one cannot be taken back.
3. **Be Lost, but write that down only once the others can do without this disk.** Chosen. The manifest waits at the head
   of the disk's queue until the replica hears a leader or is asked for a real vote. Either shows that a majority is not
   Lost. If neither comes in 10 s, the replica exits with its directory unchanged, and the next start reads it again.

A failed read is now repeated block by block, and yields everything before the first bad one. A manifest block is simply
skipped, unless its twin is no good either: the older generation may have forgotten a vote, so the disk is Lost.

## What is left

A leader that has just lost three followers leads for another second. If all three restart within it, each into a read
error, they save the verdict. We accept that. Only `EIO` counts as unreadable; any other error still stops the start.
So does a manifest with no block left to read. That is what a whole device that is away for a moment looks like, and
taking it for an empty one would cost a copy of the whole log.

## Damage to a majority

The simulator used to harm only a minority of disks at a time. It now also damages a different old frame on every disk
(`scatter damage`), and holds the cluster to every promise meanwhile. Damage *after the checkpoint* on three disks at once
still stops a cluster, since each of them is Lost.

The scenarios are `unreadable`, `unreadable-for-a-while` and `damage-to-all`.
