# Cursors, groups and prefixes

2027-01-08

**The problem.** Go and HTTP readers had no stored position. An independent review wrote an exactly-once biller on the Go client. It worked,
but needed a stream of its own for the cursor, a conditional append for the fence, and its own recovery. It could not share work or find new streams.

The options below were weighed by argument, and only the chosen ones were built.

## A move rides on an append

| option | verdict |
| --- | --- |
| A stream of positions and a condition, wrapped in the client | No change to the server. But each commit adds an entry that whole-log readers see, and nothing can list cursors or show their lag. |
| A Kafka group's bookmark on `_all` | A bookmark has no generation, and only the coordinator may write one, so it cannot go with an append. |
| **A table of cursors, and a rider on the append** | Chosen. A plain append pays one test of a nil pointer in the planner and one in the state. |

- **An append still needs an entry.** Many places read an append's first batch, and a client's window remembers an offset. So moves alone are a request
  of their own, with no number. They are conditional, so a repeat does no harm, but its outcome is reported as unknown.
- **A move cannot create a cursor.** Otherwise a deleted cursor would come back at its worker's next commit, and the append would need a quota check.
- **A generation is the count of all changes to any cursor,** so a cursor that is deleted and made again cannot be taken for the old one.
  The same count tells the planner which of its overlay's rows have been applied (`state/overlay.go`), so it needs no step for each append.
- **Setting and deleting name the generation that they replace.** The client repeats such requests freely, and a late copy of a rewind would otherwise double the output.

## Groups

Shards are fixed, and a stream's is a hash of its name. To assign streams one by one would need a cursor for each, and there may be millions.
The price is at most 64 busy workers, and no way to change the number.

There is no coordinator. A claim is decided by the planner, from the cursors and from when it last heard of each holder. Only changes are logged.
A worker may take a shard from a live one at once, since the generation fences the old holder. So there is no phase in which the group stops.

## Prefixes

A read of a prefix is a read of the whole log, filtered as it is sent. A merge of the matching streams' indexes would be cheaper for a sparse prefix, but needs
an ordered table of names, and a read has at most 1,024 streams. So a replay of a prefix reads every frame in its range, and a group of n shards does so n times.

**A mistake.** The client's stripes built their requests field by field, and left the filter out, so a heavy read of a prefix got the whole log.
150 seeds passed, because the simulated workers' reads were too short to be striped. A test on real processes with large entries found it.
The simulator now has a follower of a prefix, and that bug is planted.

## Lag

A read without end is not told how far it has come while its streams are quiet, so an idle cursor would seem to fall ever further behind.
To count only a cursor's own entries, the log would have to know its query and search the index. Instead `Process` makes a bounded read after 5 idle seconds, and moves the cursor to its end.
