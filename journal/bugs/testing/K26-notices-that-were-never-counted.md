# K26: notices that were listed and never counted

2027-01-09. Found by [an audit of the shelf](../../reviews/audit-of-the-shelf-and-users.md), which waited in vain for `rows.shelved` to rise.

**Cause.** The goroutine that logs notices also counted them, and it is never sent those that have no text.

**The same mistake, worse.** It is not sent any notice while standard error blocks and 1,024 wait. Six alerts go by these counts, so a blocked log could hide damage or a fork. That was found by reading.

**Fix.** A notice is counted where it is posted. That costs the replica's goroutine one lookup for each, which was not timed.

**Test.** `TestANoticeIsCountedThoughItIsNotLogged`, which has one of each kind.
