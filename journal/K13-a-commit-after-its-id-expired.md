# K13: a commit that is retried after its ID has expired is called failed

**Open.** The manual admitted it, and the simulator excuses it. `TestACommitIsNotCalledFailedOnceItsIDHasExpired` shows it in the planner. No fix has been built, and what follows is argument.

**Cause.** The outcome is in the ID's row, which goes after a week, or after five minutes if its user is short of quota.

| idea | doubt |
| --- | --- |
| Answer "unknown" | The door says that by codes which clients retry. This answer would never change, so a Flink job would never get past its recovery. |
| Shelve the row, as client IDs are | It would make the five minutes a week, and leave the week. Every request and listing that names a transactional ID would have to look at the shelf. This is the one to try. |
