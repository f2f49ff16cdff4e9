# L8: old disks form a second live log, which stops the intact majority

**How it showed.** Rolled-back disks, parted from a majority that never stopped, resumed unconfirmed under an old membership. When the two
met, replicas of the intact majority exited.

**The cause.** An unconfirmed election leaps terms. Any higher term deposes a leader, and the new leader expels whoever differs.

**The fix.** The [anchor](../consensus/L7-old-membership.md) prevents the fork unless the machines were rolled back whole. For that case, pulses and expulsions carry the
*age* of the sender's committed membership, which rises with each promotion and removal. When two committed histories conflict, a replica of
the older one stops, and one of the later ignores that run from then on, terms and all (`raft/outdated.go`).

**The test.** The scenario `old-machines-meet-the-majority`, which rolls the machines back whole.

**The cost.** A field in `Pulse` and in `Expel`. One holder of later voters stops a whole quorum that has resumed without them, even if its own
majority never returns. The operator must then choose a history, which is better than more appends to the wrong one.

**Review.** An independent review read the rule against expulsions, late envelopes and outlines that are cut short, and found no fault. Forks
between memberships of equal age still follow the rule of evidence.
