# What the fifth audit found, and how

2027-01-05

Witnesses, gateways, wide appends and the switch between the leader and proxies were new. [The audit](audit-passes.md) has the verdicts.
Nothing that it found was fixed, since the code had been frozen.

## Changes to the recorder

The fourth audit's tools no longer reached what was new, so this one used a changed copy of `assay`. The changes only add load and one rule.
They are not in the repository, and belong there.

| what the tools missed | the change |
| --- | --- |
| A fixed rate does not move writers to the proxies and back. | The pipelining writers' rate is multiplied for part of each period. |
| An append had at most 250 entries, and slices begin at 2,048 batches. | Parts are numbered in 16 bits, and one writer sends 2,500 to 5,000. A read that finds the log ending inside an append breaks a rule. |
| The recorder would read from every node that is listed, and a gateway refuses reads. | Gateways get only writes. |
| The rollback trial used Go clients. They are now witnesses, so it no longer had an unwitnessed rollback. | Trials with HTTP writers, and one with neither witness nor holder, which must lose entries. |

## Full links

The [fourth review](fourth-review.md#what-is-open) suspected that retransmissions on a full link could depose a leader. The first trials ran code from shortly before the freeze, on one busy machine,
with eight nodes in network namespaces, each limited to sending 100 Mbit/s, and 7,000 appends a second with their readers.

| trial of 22 s | elections | pauses over 5 s |
| --- | --- | --- |
| a queue of 20 ms, and appends of 2.5 to 5 MB | 20 | 40 |
| a policer that drops the excess, and the same appends | 21 | 42 |
| the queue, and no append over 250 KB | 1, just after the cap | 0 |

Most elections came 0.7 s apart, which is the patience for a silent leader. So the suspect was no longer loss, but the size of a frame. One append of 7.5 MB to an
idle cluster confirmed it:

| each replica's link, in Mbit/s | 50 | 100 | 200 | 300 | 500 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| elections | 1 | 1 | 1 | 1 | 0 | 0 |
| with a client ID, so that it is retried | | 5, and it stayed unknown | | 1 | 0 | |
| a6f969f | | 1 | | 1 | 0 | |

`ReplicatedBytes` moves only by whole frames, so a leader in the middle of one looks dead. Its successor may inherit the frame and fare no better.
Counting the bytes in transit would not tell one slow leader from five slow links. Patience that grows with each election that did not help has not been tried.

**It was a wrong guess that this was the whole cause.** On separate machines at 400 Mbit/s, the round without large appends had fewer elections, but longer pauses.
Its cap began during the surge, where the other round's began before it. It had three elections in the first 7 s, and then one leader to the end. The share of writes that went straight to that leader rose from 7% to about 90% within ten
seconds, and stayed there until well after the cap was lifted. The log took about 8,000 a second, which is near what one such link can send to four followers.
Why writers left the proxies, and why some got nothing for 25 s, was not traced. Nor was the suspicion about retransmissions settled.
A flood of 260,000 a second on the same machines with no cap set off no election, and moved all writers to proxies and back.

## A client that would not close

In the first round one recorder never ended. A dump showed a client waiting in `Close` for its sockets, and one connection that was
still reading and writing after four minutes. The servers were well. The dump ended the recorder, so that round has no verdict. The same schedule
was run again to get one, and nothing hung, which does not clear the bug.

The likely cause, by reading and not proved: `Shutdown` hangs up on the peers in `Caller.peers`. `learnRelays` removes a relay from that list if it is no longer
listed and has no link. But a comparison of lag may still hold it as its rival, and then dials it. That link belongs to no listed peer, so nothing closes it.
The round had restarted its relays many times. `Close` could close every link that the client has, and a removed peer should be dropped from comparisons and stripes.

`TestARivalThatHasBeenForgottenIsNotDialled` reproduces such a leak, and the client no longer dials a node that it has forgotten. That it was the cause of this hang is inferred.

## Damage that nobody caused

A replica with an emptied directory was filling in 5.5 GB when another replica was killed, and 0.6 s later it reported damage in segment 54. Another did so 2 s after it had
come back from a power loss and installed a snapshot. Both went on to become whole. The first cannot be blamed on a torn write. It looks like the
[fourth audit's](fourth-audit.md#damage-on-a-sound-disk) false alarm, by another path.
