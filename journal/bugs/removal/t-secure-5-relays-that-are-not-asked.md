# t-secure-4, t-secure-5: tools took a relay that they had not asked for one that was down

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** `give-up` gave up a segment that a running relay still served. `erase` waited for ever for a relay that had wiped its disk.

**Cause.** Since [K30](../security/K30-a-login-for-any-relay.md) a command logs in at no relay. Both tools read "no status" as "does not answer".

**Fix.** Each relay's visits carry `RelayDisks`: the least count of wiped erasures, and the span of log held, for itself and all below it. A replica's status sums those up, and the tools go by that for relays that they avoid.

| other options, none built | why not |
| --- | --- |
| refuse without `--relays` | Every erasure would show relays the admin's password. |
| a status without a login | It tells strangers about the log. |
| a row for each relay | A visit would grow with the tree. |

**The same kind.** Every caller of `Status` was read. `status`, `restart` and `member remove` name the relays that they leave out. `verify` left them out silently, and its help now says so.
`user` does not wait for such relays, and claims nothing of them. `mend`, `resume` and the archive's waits need only replicas.

**Tests.** `TestWhatARelayHasIsNotGivenUpThoughItIsNotAsked`, `TestAnErasureEndsBesideARelayThatIsNotAsked`.

**Cost.** Four fields in a visit and in a status. A stopped relay counts until its source forgets it. At first [a relay with any gap](../archive/give-up-1-a-relay-with-a-gap.md) counted as having no copy.

## A source that has just restarted

In an independent test of a chain of three relays, the last was paused for 4 s while the middle one restarted. `erase` returned during the pause, with the bytes still on the last one's disk.

**Cause.** A source that restarts has forgotten its visitors, and answered for itself alone. A source also dropped a relay's word at once when that lost its source or moved, before any other had passed it up.

**Fix** (`relay/disks.go`). For as long after its start as it remembers a silent visitor, a relay reports no erasure as wiped. Nor does a replica that has ever known a relay.
A source takes the word of a visitor that has no source, and keeps the last word of one that has moved for the same time. `erase` now heeds the sum with `--relays` too.

A relay that is silent for longer still counts as stopped, as it does beneath a source that has not restarted. It erases when it returns.

**Tests.** `TestARelayVouchesForNoErasureUntilItWouldHaveForgottenItsLastRunsVisitors`, `TestTheReplicasNeverLoseSightOfAnUnwipedRelayWhileTheTreeMends`.

**Cost.** `erase` waits for about 3 s after any relay starts or moves.

## Still open

That fix also narrowed the manual to leave out a relay that is silent for over 3 s, and took the row from the known issues. But the help promises "every running relay", so both are back.
`TestAnErasureWaitsForARelayThatIsOnlySilent` is marked: `erase` returns while a paused relay's segment has the bytes. It also requires that the relay wipes them once it is back.

A relay has no record in the log, and the way to retire one is to stop it. So nothing tells a silent relay from a retired one.

| option, none built | why not |
| --- | --- |
| wait for the relays that replicas remember (`relay/recall.go`) | That list has only those that have visited a replica, at most 256, and never forgets a retired one. Every later erasure would wait for ever. |
| remember a silent visitor for longer | It only moves the limit, and lengthens each erasure after a relay's stop or start by as much. |
| record relays in the log, with a command to retire one | This is the cure. It changes the state's format, and how relays are run. |

## 2027-01-10: the log records the relays

The section above no longer holds, and its test is no longer marked.

| option | verdict |
| --- | --- |
| Each relay writes its count of wiped erasures to the log | A thousand relays would make a thousand writes for each collection, and relays would need a write of their own. Not built. |
| **The log records only which relays there are** | Chosen. It changes when a relay first appears, or is retired. |

The sum that visits already carry now says which relays it covers, as a set of bits. That is 125 bytes for a thousand relays, and at most 1,000. A replica has the leader record any that the log lacks.
`AwaitErasure` ends once each recorded relay has been in some sum that had wiped enough. It remembers those, so a thousand relays need never all be up at once.
`tideline member remove` retires a stopped relay. A restore forgets them all.

A silent relay holds up only the command. The replicas and the archive finish as before, so the list of unfinished erasures does not grow.

**Cost.** Whoever stops a relay for good must retire it.

**Left.** A relay that was stopped before the upgrade is not recorded until it returns. Nor is one that copied from a relay which was itself cut off from the replicas, and stopped before that ended.
Over HTTP, "erased" still speaks only for the replicas, the archive and the node that is asked, as its manual says. This was tested with two relays, and the size only by arithmetic.
