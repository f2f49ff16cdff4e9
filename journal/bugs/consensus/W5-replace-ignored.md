# W5: `member replace 3` succeeded, and removed 2

**How it showed.** `replace 2` was corrected to `replace 3` before the new replica had started. The command exited with 0, and 2 was removed.

**Cause.** A request to add a member that was already there counted as a repeat if its ID and two addresses matched.

**Fix** (`checkRepeated` in `raft/membership.go`). It is a repeat only if all addresses match, and it names the same replica to replace, or one
that has since gone. Anything else is refused, with what to do.

**Test.** `membership_repeats_only_what_was_asked.txt`. **Cost.** None.

**Review.** An independent review saw the tests fail with `checkRepeated` switched off, and the first reproducer hold.
