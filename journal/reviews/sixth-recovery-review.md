# A sixth review of recovery and membership

2027-01-05

An independent review read `internal/core/raft`, the store's recovery, the anchor and `give-up`, and all their changes from ae7ce19 to e42393b. It left reverts with memory aside.

**Found, and fixed.** Both are older than those changes.

- [L51](../bugs/recovery/L51-a-forgotten-vote.md): a data disk that was rolled back by itself could forget a vote, and an index could then hold two entries.
- [L52](../bugs/archive/L52-give-up-offered-what-is-archived.md): `give-up` could offer entries that were whole in the archive.

**Found, and within the exception.** A replaced machine that restarts can still [fork the log](../bugs/recovery/L39-a-displaced-run-resumes.md#a-voter-that-restarts), if a voter restarts too.

**Tried, with no loss.**

| what | how | result |
| --- | --- | --- |
| `strict_recovery` on only some replicas | `--mistakes` now draws it. 3,200 seeds, of which about 400 are mixed | A strict replica never leads an unconfirmed term, nor counts in one by its vote. A majority that lacks the setting resumes, and the others follow. If a lost replica lacks it, the stop of [L21](../bugs/recovery/L21-old-disk-beside-a-damaged-holder.md) came with no notice (seed 600256), which is [H40](../bugs/recovery/H40-a-strict-stop-with-no-alarm.md). |
| The fixes for L37 and L39 | read, against twins, own elections that were won or lost, and logs that are cut | A run that is not listed is not asked, and one that counted is listed by every voter. |
| Frames that are held for a file, and snapshots that are only read | read | The first is a delay within one leader's run and term. The second changes no log, and allows only drops that a committed state records. |
| Replicas with different archives | read | Nothing is dropped or called lost on the word of an archive without the log's marker, and what is filled in is checked against the log. The exception was the second half of L52. |
| `give-up` beside restarts and changes of members | read | A restart forgets what was sought, and a newcomer that has not searched holds the command back. A change of voters waits until the gap is given up. |

The verdict on the simulator's excuses is in [changed-tests.md](changed-tests.md#the-simulators-excuses-against-the-readme).
