# A read that passed over deleted entries in silence

2027-01-08

**The problem.** `tideline sim --kafka --seed 3104`, at 979a9872, gave a reader an empty message for indexes 1956 to 2179. The read had a filter, which was the first suspect, and was innocent.

An index block was unreadable, so a stand-in was rebuilt by reading the log backward. That met damage at 2184, took the frames from 2180, and stopped at the floor, below which retention
had deleted the log. Having met damage, it recorded the rest as a hole and not as deleted. A hole's start is where the last damage begins, here clamped to 2179, and a read is
taken that far, since its streams should have nothing before it. But the rebuild had never seen what lay below the floor.

**The fix.** A hole that reaches the floor starts where the lost block does. Such a read now fails. It is told that the entries are damaged or missing, where `Gone` would be more exact:
the rebuild cannot tell how many of them were deleted.

It took `delete_old`, a lost index block, and damage in the oldest segment that is kept. The code is older than c9658bc.
