# Splitting the types that had over a hundred methods

2027-01-08

The state has since been split into packages, and the lint counts more: see [parts-of-the-state.md](parts-of-the-state.md).

**The problem.** `raft.Node` had 250 methods, the simulator's world 172, its ledger 144 and the feed 116. A reader could not tell which fields belonged to which concern.

| option | verdict |
| --- | --- |
| A package for each concern, behind interfaces | Done for relays (`core/relay`) and the judging of delays (`raft/health`), whose inputs are few. Not built for the defences against rollback: each reads the log, the hard state and the peers, and several change the role, so their interface would have been most of `Node`. |
| Turn methods into functions | It changes a count and nothing else. It suits only the steps of the black-box check's rounds, which have no state. |
| **Named parts, each with its own fields and a pointer back** | Built, by a tool that used the type checker, and ported the planted bugs too. |

A call now names the concern that it crosses into, as in `n.Evidence.rulesOut` or `n.judge.sound`, and an envelope passes the defences in one function, `screen`.
The pointer back means that the compiler does not keep a part out of another's fields. The trace hash of seeds 1 to 24 was the same before and after.

The split did break one thing: a field's name in the explorer's list of those to ignore, which is text. An independent review found that.
