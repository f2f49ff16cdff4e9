# An inquiry before "gone"

**Current.** Before a read by prefix or shard is refused as gone on weak evidence, the node looks in the indexes of its streams, and a refusal says so when the evidence is itself deleted.

2027-01-10.

**The problem.** Five known issues and two leads were one fault: the node said "gone" whenever it was in doubt.

| how it showed | the doubt |
| --- | --- |
| [K20](../../bugs/reads/clients-5-whose-gap-it-was.md) | A pack shortens the names of its losses once there are about 10,000. |
| [b-reads-4](../../bugs/reads/t-go-3-jobs-stuck-as-gone.md) | The streams of a prefix were listed only if they were few and in memory. |
| A cursor beyond 0, by prefix, under `delete_old` ([a lead](../../reviews/sightings.md)) | Traced now: any read by prefix that stood below the floor was refused, whoever's entries lay there. |
| A read with `until`, in a collected gap (256 times in an independent model) | A loss is a hull, and so is a freed block of an index. |
| [b-reads-8](../../bugs/reads/t-core-3-before-1970.md) | No index keeps a time before 1970, and older packs have no times. |

The earlier proof that "no bounded list can be exact" was right, and beside the point. The n bits exist already: every stream has a row and an index for ever.

## Options

All but the last are by reasoning.

| option | why or why not |
| --- | --- |
| The index and position of its last removal in each row, as an independent review proposed | The planner reads no disk, so a trim knows an offset and not its index. It needs new tags for trims, deletions and erasures, and a longer row for every trimmed stream. It says nothing of what `delete_old` took, or of older removals. The rows must still be listed. |
| Never shorten names | With 100,000 streams that take turns, the list grows with all that was ever removed. |
| Refuse a start before 1970 | It breaks reads that work, to avoid a refusal that is rare. |
| A new status for "cannot tell" | Every program that handles "gone" would have to learn it, and the remedy is the same. So it is a flag. |
| **List the read's streams, and look at each page as a read by name would** | No stored format changes but one flag in a loss, and it holds for data from every release. |

## How it works

`feed.inquiry` lists 256 rows at a time. Each page is a pull that fetches no batch, and takes the read's ordinary turns in memory, on the disk or in the archive. So it is queued and charged like the read itself.
It yields two indexes: the first entry of any of the streams, and how far none has lost one. The read leaps to the first, and passes vague losses up to the second.

- **Why both.** With only the leap, a shard would need an inquiry at each of its entries. With only the second, `delete_old` could move the floor during each inquiry, so that none would ever hold. The leap holds whatever happens, and the second until the next collection.
- **Vague losses.** A loss that was joined across gaps, shortened, or written by an earlier release is flagged. That also mends, for filtered reads, what 122d1224 collected with no cause or time.
- **A loss past a loss.** The rebuilding of an index block now places a stream's removed entries by its exact loss. It had counted them as lost if any loss lay near. That was [K20's other row](../removal/erasing-past-a-loss.md). Beside a vague loss it still does.

## What is left, and is now said

`Result.Unsure` marks a refusal whose evidence is deleted or forgotten. topics.md lists the four cases. Those reads still stop, though they may have lost nothing.
Two of them, both about a cursor's `Since`, could be decided with a position in each row, which is the part of the first option that remains worth building.
A read of the whole log still stops at superseded entries that 122d1224 collected.

## Cost

A read that meets no such gap pays nothing. These are HTTP reads by prefix from a cursor that `delete_old` had overtaken, on five real processes that shared three busy cores, three times each:

| streams under the prefix | before, by reading the code | now |
| ---: | --- | --- |
| 1,000 | answered, as the most that could be listed was 1,024 | 21 to 28 ms |
| 20,000 | 410 | 84 to 124 ms |
| 90,000, from an index | 410 | about 0.3 to 0.5 s |

So it takes about 5 µs for each stream. With millions, a read can time out in its inquiry, and is then refused as unavailable. That was not run.

## Tests

`TestAGapOfVeryManyStreamsConcernsNoOther` and `TestDeleteOldStopsAPrefixOnlyForItsOwnEntries` compare reads with a model: a read to the end fails if and only if it has lost an entry, and one with an end fails needlessly only if it says that it cannot tell.
The simulator's workers require that a sure "gone" has lost an entry.
The first draft of that check counted only batches that begin at the cursor or later, and so failed seeds 25 and 53, whose cursors had been set to the middle of a deleted batch.
It catches the planted bug `inquiry-leaps-over-a-loss`. The simulator's filtered readers meet no vague loss, so only the tests above cover that.
