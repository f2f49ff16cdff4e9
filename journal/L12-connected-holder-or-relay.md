# L12: entries were lost while their holder was connected, or a relay served them

**How it showed.** At `a6f969f`, after an unnoticed rollback of one disk, three replicas resumed without thousands of entries while the intact
holder was connected at 20 Mbit/s. In another staging they listed a relay that was serving the entry, and resumed without it.

**Cause.** The wait for a better log was bounded even when that log was known to be committed, and a relay's word did not count at all.

**Fix.** [Evidence of a commit](evidence-of-a-commit.md) and [witnesses](witnesses.md) had cured both before this note, which records
the check. With the whole machine rolled back, anchor and generation file included, the relay's staging held 3 times of 3 on real processes.
The rounds `holder` and `lone-holder` lost nothing in two runs each, at 0.3 of their load.

**Tests.** `evidence-from-a-relay` fails in 10 of 10 seeds if a relay's proof is ignored. `holder-behind-a-slow-link` and `known-committed`
were found to pass 10 of 10 with evidence switched off. In the first, the holder's small snapshot gets through, and a replica at a snapshot does not stand. So
`holder-too-slow-for-a-snapshot` is new. It fails in 10 of 10 seeds without evidence, and passes 50 of 50 with it.

**What is left,** by reading. A holder that has crashed may not know that its very last frames were committed. If a whole machine is also rolled
back to just before them, no witness is in reach, and the holder cannot deliver them in the time that promise 5 spares, they are set aside. That is within the
README's exception. To close it, a majority would have to sync the news of each commit before the client is answered. That has not been tried.

**Cost.** Appends wait for as long as the holder takes to deliver what is known to be committed.

**Review.** An independent review switched evidence off. `evidence-outlives-a-restart` and `evidence-outlives-its-bearer` passed too, since a snapshot also holds the
others back. `known-committed-by-word-alone` and `evidence-alone-outlives-a-restart` let none through: each fails without evidence, and passes 40 seeds with it. So do five of Raft's scripts fail.
What is left is real: `TestAHolderThatMissedTheCommitIsWaitedFor` shows it, and is expected to fail.
