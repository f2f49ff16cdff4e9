# Which removals a read is told of

2027-01-09.

**The problem.** Seven places judged gaps, each by a guess of its own (clients-3 to clients-8, cleaning-5, cleaning-8). The guesses stood for three facts, and each now has one source.

| question | answered by |
| --- | --- |
| Whose entries did this gap have? | The stream's index, or in a collected part of the whole log, `packs.Loss`. See [clients-5](../../bugs/reads/clients-5-whose-gap-it-was.md). |
| Has the read asked to pass that cause? | `skips.passes` in the feed. |
| Was the entry still there when the read began? | `state.MayBeSince`, for a read from the oldest. |

**When a read began.** A read from the oldest asks for what is left, so old removals are no loss to it, and later ones are. The index cannot tell them apart: a trim takes none.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Open a job's read again, strictly, once its cursor has left 0 | No change of protocol. But every new job would fail whose streams ever had a key erased, a partition trimmed further than another, or a sibling deleted. |
| Pass over every erasure in a plain read | Cures cleaning-8, and hides an erasure that does overtake the read. |
| The client lists the streams' starts, and again at each removal | Quadratic among many streams, and deleted streams are not listed. |
| A position of the last removal in each row | A change of the state for every stream, and still no offsets for erasures. |
| **The read carries the position at which it began, and each node remembers its latest removals** | The position travels as `Until` does: through resumptions, stripes and edges. |

A node remembers the last trim of at least 65,536 streams, and 4,096 erasures, in memory only: at most about 15 MB. The last trim is enough, since one that comes after a trim ahead of the reader is ahead of it too.
The feed only marks a removal as `Overtook`. A job fails at any such mark, and a plain read at one in a stream that it names.

**Where it is not known,** the mark is set: at a node that has restarted, or has forgotten, since the read began, if anything at all was removed meanwhile.
A cursor [keeps such a position too](../../bugs/reads/b-reads-9-a-cursor-keeps-its-since.md).

**Test.** `TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry` compares 11 selections from 17 starts with a model, with and without skipping, by Go, HTTP and `Process`, at a replica, a relay and an edge,
after trims and deletions and after each of two collections. Starts by offset and time are in `TestAReadThatSkipsDeletedEntriesGetsAllThatIsLeftFromAnyStart`. The simulator's readers of the trimmed topic require the mark wherever it is due (the planted bug `overtaking-trim-unmarked`). They do not set `SkipDeleted`.

**Cost.** `ReadRequest`, `Entries` and `Removal` gain a field each.
