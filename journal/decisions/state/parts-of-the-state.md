# The state, in parts that can be read alone

**Current.** Each feature of the state is a package with a table and a plan, behind two small interfaces. Package `state` went from about 12,900 lines to 3,700, and no trace hash changed.

**The problem.** `core/state` was 12,900 lines around two types, so any file could reach any field. The lint allowed 100 methods, and was met by turning methods into
functions and by structs that embed a pointer. Three bugs (kafka-4, kinds-2, kinds-7) were each a table that nobody had told of a deletion, a removed user or a restore.

## The options

| option | verdict |
| --- | --- |
| Named parts with a pointer back, as in [the earlier split](parts-of-large-types.md) | That is what the state had. It names a concern, and hides nothing. |
| Parts on the heap, held by pointer | Not built. A loan moves the state and leaves empty tables behind, so that a use of it fails in the simulator. A plan that pointed to the heap would pass that guard, and race on two threads. |
| Pass the accounts and the clock to every call | Not built. Transactions also need groups, and groups topics, which one interface cannot pass. |
| **Parts held by value, and linked again after each move** | Built. `State.link` sets the pointers. One that is forgotten points into the emptied state, and fails there. |

`parts.Part` has eight methods and `parts.Plan` three. Neither has a default, so a part that does nothing at an event must say so. What a plan needs of the planner is an interface
in its own package, and `planned_log.go` is the whole list of those needs.

Counts that older formats keep in the summary stay there, and a part is given a pointer to its own. A new part can keep its counts with its rows.

## What is not a part

- **Streams** are what the parts refer to, and their rows lie at two places in a snapshot. They have a package, which the state drives itself.
- **Fences, removals and spending** have packages but no table of rows.
- **Users** are one value in the summary. `core/access` and the replica decide their changes.
- **A change to a group** involves topics, transactions and fences, so `Planner.Group` takes it through each.
- **Trims, endings and erasures** are still in package `state`, with the planning of streams' rows. That is the next thing to move.

Client IDs, producers and streams leave their rows open to the state. An append prefetches all three in steps, and the sweeps walk them by slot.

No part acts on `UserRemoved` or `EntriesErased` today. Each says why. They are there for the next parts, which will hold copies of entries.

## What went wrong

The first version gave every command to every plan's `Settle`, and a topic's request to each plan in turn. A call that makes or deletes 32,000 topics was then at 105% to 107% of its bound in
`test/cost`. Now the commands that come with each append or each such topic go only to the plans that they concern. The guess that the loops were the whole excess was wrong:
both calls were still at 104% afterwards, with a flat profile. They were not measured before the split, so its share of that is not known.

## What it costs

| | before (4be0def7) | after |
| --- | --- | --- |
| statements in the state for each append, `test/cost` "small" | 554 | 561 |
| the same, "lone" | 1,950 | 2,060 |
| `BenchmarkTurn/harrowgate`, ns for each append | 959, 941, 1,008 | 789, 879, 888 |
| the same, bytes and allocations | 3,033 and 4 | 3,033 and 4 |

The times are from two cores of a busy machine, in turn, so they show no slowdown and prove no gain. The later figures include other changes of the same day.

## How it was checked

There were seven steps. After each, seeds 1 to 20 gave the same trace hashes as the commit before it, both plain and with `--kafka`. A tool that used the type checker moved the
declarations, and each of the 130 planted bugs that touch the state was carried along and type-checked.

## The lint

It now counts for a type its methods, the functions that take a pointer to it first, the methods of structs that embed a pointer to it, and those of the types of its own package that it embeds.

| type | after five steps | after six |
| --- | --- | --- |
| `State` | 140 | 92 |
| `Planner` | 133 | 89 |

Eighteen other types were over 100, up to `raft.Node` with 483. Each is listed in `oversizedTypes` with a figure that may only fall.
