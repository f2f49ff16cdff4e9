# The audits up to c9658bc

This is the record as it was written. [docs/testing.md](../../docs/testing.md) has the latest check.

The simulator cannot see sockets, threads, kernels or disks. Two programs cover them. Each records what clients send and get back while
nodes fail, and checks that record against the promises. [test/promises](../../test/promises) runs every node as its own process on one machine.
`assay/` can use [separate machines](#on-separate-machines), and last did so on older code.

## On one machine

An independent review ran the self-test and all 95 rounds on **777ed57, with seed 15001,** on 2027-01-06, against [the list of promises](../../test/promises/promises.md).
They saved 5.8 million appends, and none was changed or run again. They ran seven at a time on 20 cores of a shared machine, beside those that mostly wait, and its load average reached at least 240. Every round was staged.
**P1 and P61 broke, each as the documents admit.** No round found a wrong answer to a client, or a loss outside the README's exception.
Three small fixes came after that commit, and this pass does not cover them: the second form of L69, L70 and L71.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone (L13) | `machine` lost 1,315 confirmed appends. One of their three holders was rolled back whole, and resumed unconfirmed while the other two were down. P2, P3 and P6 fall with it there. No other round lost any. |
| P61 | **broken,** by design (L23) | In `anchors`, an append waited as soon as three anchors hung. That is P67, which contradicts it. |
| P5, P33, P48 | held, narrowly | The longest pauses were all a Kafka writer's: 4.8 s in `distant`, 4.3 s in `power` and 4.0 s in `crowded`. The last pass saw 5.6 s in `distant`, so this one does not show that H7 is cured. P33's full size was not tried. |
| P2 to P4, P6 to P32, P34 to P39 | held | 164 million entries compared, and 614,000 checks of linearizable answers. P20 had three checks. |
| P40 to P47, P49 to P60, P62 to P106, P110, P121 | held as far as tried | Most have only one round, and [those leave things out](#the-rounds-for-p68-and-later). |
| P107 to P109, P111 to P120, P122 to P127, P131, P133, P135, P136, P138 to P141 | held as far as tried | P111, P113 and P139 broke in the last pass. P111 and P113 had one check each, and P139 had 127. [Those rounds leave things out too](#the-rounds-for-p107-and-later). |
| P128 to P130, P132, P134, P137, P142, P143 | not checked | No round tries them. |

The self-test passed the true history, and rejected all 73 doctored ones. This is one seed, and "held" speaks only for these rounds: the README's [known issues](../../README.md#known-issues) stand.

### The pass on 5eae501

An independent review ran the self-test and all the 79 rounds of that time on **5eae501, with seed 14001,** on 2027-01-06, against [the list of promises](../../test/promises/promises.md).
They saved 5.7 million appends, and none was changed or run again. They ran up to three at a time on eight cores, beside those that mostly wait, and the machine's load average reached at least 260. Every round was staged.
**P1, P5, P61 and P111 broke, and with them P33 and P48. So did P113 and P139, in new rounds.** No round found a loss outside the README's exception.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone (L13) | `machine` lost 5,379 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** (H7) | In `distant`, a Kafka writer paused for 5.6 s when two replicas were cut off, just after two others had returned. It was not traced. Elsewhere the longest pause was 3.8 s, in `crowded`. |
| P33, P48 | **broken,** through P5 in `distant` | P33's full size was not tried. |
| P61 | **broken,** by design (L23) | An append waits as soon as three anchors hang. |
| P111 | **broken,** by design (N58) | A leader that refuses a user does not hand over. |
| P113 | **broken,** in a new round | With a follower on a slow link the leader held 225 MiB of frames, and not 192, in three runs of three. With that link fast it held 191. The cause was not traced. |
| P139 | **broken,** in a new round | A conditional append was saved behind one that had failed, 141 times in two runs. Each example that was kept had a third conditional append between the two. |
| P2 to P4, P6 to P32, P34 to P39 | held | 159 million entries compared, and 609,000 checks of linearizable answers. P20 had three checks. |
| P40 to P47, P49 to P60, P62 to P106, P110, P121 | held as far as tried | Most have only one round, and [those leave things out](#the-rounds-for-p68-and-later). P105 held this time. |
| P107 to P109, P112, P114 to P120, P122 to P127, P131, P133, P135, P136, P138, P140, P141 | held as far as tried, in [the new rounds](#the-rounds-for-p107-and-later) | |
| P128 to P130, P132, P134, P137, P142, P143 | not checked | No round tries them. |

The self-test passed the true history, and rejected all 72 doctored ones. **Under seed 14007 it missed one:** a latest offset that was lowered by 50.
The history was not kept. [That lie has been replaced.](#a-review-of-those-corrections)

### The rounds for P107 and later

The same review added P125 to P143, and 16 rounds. They ran on 5eae501 with seeds 14002 to 14007, mostly under a tenth of the load. The self-test has no lies for them.
Five were also run on e42393b, which has the bugs that they look for, with seed 14003.

| round | tries | verdict | leaves out | on e42393b |
| --- | --- | --- | --- | --- |
| `renumbering` | P116, P117, P123, P125 | held | forgotten producers; retries out of their order | 2,518 records were saved twice |
| `uneven` | P119 | held | retention; groups | one user filled a majority |
| `anchored-votes` | P120 | held | the rollback itself | a leader was elected each time |
| `reverted-gateway` | P122, P138 | held | a relay; reads | 3 of 3 appends were confirmed and lost |
| `reverted-client` | P124 | held | reads | the same |
| `seeds` | P107, P108 | held | a frame that differs; joins | |
| `last-copy` | P109 | held | a damaged object | |
| `last-places` | P112, at a door of 3,200 places | held | the default size; the other doors | |
| `kept-frames` | P113 | **broken** | a large state | |
| `full-follower` | P114 | held, after 21 s | `delete_old` | |
| `both-states` | P115, with a state that is edited to differ | held | two true uploads | |
| `backlog` | P118 | held, for 33,672 refusals | | |
| `going-back` | P126 | held | security | |
| `authority` | P127 | held | an expired certificate | |
| `refusals` | P131, P133, P135, P136 | held | the exit codes of a removal and a failed sync | |
| `pipelines` | P139 to P141 | P139 **broken** | | |

These trials failed first, or were too weak, and were corrected.

- `renumbering` (14002) wanted both mentions of a deleted topic to succeed. It now wants exactly one.
- `last-places` (14002) wanted eight places for each of 12 users. So small a door keeps one each, and it now wants a place for each of 80, as P112 says.
- `seeds` (14002) wanted `found` to refuse beside a missing segment, but that compares by the segment's hash. It now takes the archive away.
- `kept-frames` (14002, 14004) measured the whole heap, which grew by 230 and 211 MB. It now counts only sealed frames, and has no readers.
- `reverted-client` hung on a client that had exited (14002), and recorded no index (14003). `reverted-gateway` (14003) ran `verify` while its dead gateway was still listed.
- `last-copy` (14002) could not be staged. `full-follower` (14002) held without its nodes' having to ask, and now fills them further.

### A review of those corrections

Another independent review checked each against its promise and the code. The first versions were not kept, so it knows them only from the list above.

| round | was it wrong? | is the replacement as strict? |
| --- | --- | --- |
| `renumbering` | Yes. P117 says that the topic is deleted once. | Yes. It fails on no success and on two, and the topic must be gone after a power cut. |
| `last-places` | Yes. P112 is broken only with the defaults, and a door of 3,200 keeps one place each. | **In part.** It has 80 users for 12, but one place for eight. Only `TestGreedyUsersLeaveAFewPlacesForEachOfManyMore` checks the eight, without real connections. |
| `seeds` | Yes. The log's hash of a lost segment vouches for a whole copy. | **It was not,** since the case was dropped. It is back: `found` must take a whole copy, and refuse one with a damaged frame. |
| `kept-frames` | Yes. P113 bounds frames, and not the heap. | For frames that the leader sealed: the limit is the same, and it found [H65](../bugs/reads/H65-frames-that-wait-for-slow-peers.md). It sees no frames that were read from disk or received, and none that readers hold. |
| `reverted-client` | Yes, in its staging. | Stricter, since the index is now judged. It fails on e42393b. |
| `reverted-gateway` | **No.** `verify` could pass beside no gateway, live or dead. That is [W56](../bugs/operating/W56-verify-asked-a-gateway.md). | **It was not:** a wait of 5 s hid that bug. The wait is gone. |
| `last-copy` | Yes, in its staging. | Yes. The object must be unchanged, and a replica must say that it left it alone. |
| `full-follower` | Yes, too weak. | Stricter. With the asking taken out of a copy of the program, it broke P114. It allows 75 s, so it does not check the 20. |

**The missed lie was at fault.** The judge passes a lowered offset only if none of the entries left out had been confirmed or read before the call, and such an answer can be true.
That did not recur under seed 14007, in any of 644 answers. The lie now leaves out the last append that was confirmed before the call, which is always false.
The judge had a gap too: it did not hold an answer to earlier answers about the end of the log or of a stream. It now does, and a 73rd lie tries that. All 73 are rejected under seeds 14007 and 14101.
A break of P15 by numbered twins is no longer put down to N6, which is fixed.

It then ran 27 rounds with seed 14101, on 1cf3298, 0c46d69 or 2150313, some under 0.4 of the load. That is no whole pass. **P111, P113 and P139 now held.** Two rounds failed first. An independent test has since [checked these corrections, and the new lie about the offset](changed-tests.md#the-audits-committer-seeds-and-the-stale-offset):

- `shares` broke P38, and with it P110: the committer of offsets had nothing saved for 5.06 s. It had made only four tries in that time, each at a replica that it guessed, and only the leader coordinates.
  After a failure it now asks for the coordinator every other time. The limit is the same, and the round then held.
- The new case of `seeds` twice wanted a refusal and got none. One trial had damaged a stamp, which leaves the frame whole. The other had damaged an arbitrary byte, probably padding, and was not traced. It now damages a frame.

### The pass on 85e3124

An independent review ran the self-test and all 79 rounds on **85e3124, with seed 13001,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 5.5 million appends, and none was changed or run again. They ran nine at a time on 32 cores, and the load average reached at least 240. Every round was staged.
**P1, P61, P105 and P111 broke.** No round found a wrong answer to a client, or a loss outside the README's exception.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone (L13) | `machine` lost 938 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P61 | **broken,** by design (L23) | An append waits as soon as three anchors hang. That is P67, which contradicts it. |
| P105 | **broken,** for the first time, in the reason that is given | In `displaced`, the old machine did exit, and its disk made no majority afterwards. But it said that it had been reverted with its memory, and advised starting it again. The round requires it to say that another process has been admitted in its place. A peer had had a message in its name that it did not remember. That is [W49](../bugs/recovery/W49-a-replaced-machine-was-told-to-start-again.md). The only changes to the program since this check are the wording of that error and its notice, and [H55](../bugs/kafka/H55-a-restarted-node-failed-a-new-batch.md). |
| P111 | **broken,** by design (N58) | A leader that refused a user did not hand over. [That has since been fixed.](../bugs/storage/S12-a-short-disk-leads-again.md#the-handover-is-back) |
| P2 to P39 | held | 154 million entries compared, and 576,000 checks of linearizable answers. The longest pauses were 3.8 s in `distant` and 3.5 s in `crowded`. P20 had three checks. P33's full size was not tried. |
| P40 to P60, P62 to P104, P106, P110, P121 | held as far as tried | Most have only one round, and [those leave things out](#the-rounds-for-p68-and-later). |
| P107 to P109, P112 to P120, P122 and later | not checked | No round tries them. |

The self-test passed the true history, and rejected all 72 doctored ones. The pauses of earlier passes show only now and then, so this one does not prove that they are cured.

### The pass on e42393b

An independent review ran the self-test and all the 73 rounds of that time on **e42393b, with seed 12001,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 3.8 million appends, three at a time on six cores, which is half of what they should have. For the first 12 minutes, reproducers and trials of new rounds shared those cores too.
**P1, P5, P7, P24, P47, P61 and P82 broke, and P110 in a new round.** No round found a wrong answer, or a loss outside the README's exception.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone (L13) | `machine` lost 719 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** on starved cores | Writers paused for up to 6.4 s in `power`, 6.9 s in `retention`, 6.6 s in `slow` and 7.3 s in `catchup`. All four fell in those 12 minutes, and the recorder itself stalled 14 to 43 times in each. Elsewhere the longest pause was 4.6 s, in `distant`. |
| P7, P24, P47 | **broken** on starved cores | In that run of `slow`, one call with a timeout of 4 ms was refused after 2.1 s, and there were 153 waits of over 3 s. |
| P61 | **broken,** by design (L23) | An append waits as soon as three anchors hang. That is P67, which contradicts it. |
| P82 | **broken,** once ([H39](../bugs/consensus/H39-a-long-append-deposes-a-sound-leader.md)) | In `long`, an append of 7 MB deposed a sound leader. The recorder did not stall. A cause has since been fixed. |
| P2 to P4, P6, P8 to P23, P25 to P39 | held | 111 million entries compared, and 490,000 checks of linearizable answers. P20 had three checks. P33's full size was not tried. |
| P40 to P46, P48 to P60, P62 to P81, P83 to P94, P96, P97, P99 to P103 | held as far as tried | Most have only one round, and [those leave things out](#the-rounds-for-p68-and-later). |
| P95, P98, P104 to P106, P111 | held as far as tried, in [the new rounds](#the-rounds-for-p95-p98-and-p104-and-later) | |
| P110 | **broken,** in a new round ([S6](../bugs/storage/S10-shares-of-the-disk.md#less-than-a-ninth)) | A user left the others 8.5% of the disk, and not a ninth, which has since been fixed. The rest of P110 held, as far as tried. |
| P107 to P109, P112 to P118 | not checked | No round tries them. P119 and later were promised after e42393b. |

The self-test passed the true history, and rejected all 67 doctored ones, and later all 72. `cure` could not be staged, since its disks did not fill in time. Nor could `laggard`, at 7,041 appends a second.

To tell starvation from bugs, `power`, `retention`, `slow`, `catchup`, `cure` and `long` were each run once more, under the same seed, with the six cores to themselves.
**All held,** with no pause of over 3.1 s, though the clients now wrote much faster. So starvation is the likely cause of the breaks of P5, P7, P24 and P47. It is not proved, and the first verdicts stand.
`resealed` was run again with seed 11103, which first showed [W29](../bugs/recovery/W29-a-false-report-of-lost-entries.md). The reverted leader stopped with the corrected message, and kept its frames.

### The rounds for P95, P98, and P104 and later

The same review added P104 to P123 and six rounds, and mended one. These verdicts are of e42393b, with seed 12001, or 12004 for `upgrade-orderly`. The last column has what was planted in a copy of it.

| round | tries | verdict | leaves out | planted and caught |
| --- | --- | --- | --- | --- |
| `laggard` | P24 and P47 at full speed. It now runs alone, and paces its writers by a ticker. Its limits are as they were. | held, at 27,367 appends a second | | |
| `elections` | P95. A distant leader is deposed, and only it can win. Then three elections with syncs of 300 ms. | held | syncs of over a second (H7) | that leader stays |
| `dates` | P98, at each door of each node, before and after deletions, wipes and a power cut | held | hidden topics; dates over an hour ahead | a deletion is passed over |
| `shares` | P110, P111 | P110 broken, as above | disks of different sizes; retention; groups | nobody has a share |
| `displaced` | P105 | held | | |
| `upgrade-fourth`, `upgrade-orderly` | P104, by a power cut, and by SIGTERM with security. Each program leads the other in the second. | held, also to a build whose protocol was 8 | | |

Three trials failed first. `elections` was not staged, since a leader on a slow link loses its majority before it is deposed. `shares` broke P5 and P38 twice, under seeds 12003 and 12004,
since its ordinary writers went on for so long that they used up a share of their own. They are now kept quiet until the greedy user is refused.

On **8c652df, with seed 12006,** both upgrades from e42393b, `reverted`, `resealed`, `displaced` and `shares` were run. They saved 166,000 appends, and lost or doubled none.
P110 broke as before, and P111 by design: that handover has been replaced by P119 (N58). P121 held as far as `reverted` tries it. No round tries P119, P120, or P122 to P124.

On **3f0d136, with seed 12008,** 16 rounds saved 861,000 appends, and **every promise that they check held.** The longest pause was 2.5 s. They were `mix`, `votes`, `disks`, `upgrade-orderly`, `gateways`, `unwinnable`,
`strict`, `mark`, `removed`, `double`, `rescue`, `restore`, `survivors`, `twins`, `recreate` and `vouch`. That is no whole pass, and has none of the rounds that broke above.

### The reproducers at e42393b

Each of the 81 [reproducers](#the-reproducers) was run, and the 30 of losses three times. 72 held, and the nine others are [the same as before](#the-reproducers-at-ae7ce19).

- **Losses.** 27 held each time that they were staged. L14's once failed to damage its object, and held in five more runs. L7's two and L9 held three times each, with `--may-fork-if-old-disks-return`.
- **H3's two** show their outage as written, and held once they ran `give-up`.
- **W2's pairs, S3, H12 and H13** are refused by quotas. They were not run with those raised.
- H11's Java case and H12 first lacked their clients, and were run again with them.

### The pass on ad79748

An independent review ran the self-test and all 73 rounds on **ad79748, with seed 11201,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 4.8 million appends, and none was changed or run again. They ran nine at a time on 32 cores, and the load average reached at least 341. A small Kafka trial shared the machine for the first minute or two.
**P1, P5 and P61 are broken, and with them P33 and P48.** No round found a wrong answer, or a loss outside the README's exception.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone (L13) | `machine` lost 829 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** (H7) | In `distant`, a Kafka writer paused for 6.3 s after a power cut from which only three replicas returned at first. Kafka writers also paused for 5.3 and 5.2 s, each time when the leader and one other were cut off. Each pause had one election. That fits [the known cause](../bugs/overload/H7-distant-doors.md#kafka-still-open), but these were not traced. HTTP writers paused for 4.1 s there, and Go writers for 3.7 s. Elsewhere the longest pause was 4.3 s, in `power`. |
| P33, P48 | **broken,** through P5 in `distant` | Memory, restarts and a client that reaches only a relay held. P33's full size was not tried. |
| P61 | **broken,** by design (L23) | An append waits as soon as three anchors hang. That is P67, which contradicts it. |
| P2 to P4, P6 to P32, P34 to P39 | held | 139 million entries compared, and 545,000 checks of linearizable answers. P20 had three checks. P24 held in `slow`, but nothing tried a slow follower at full speed. |
| P40 to P47, P49 to P60, P62 to P94, P96, P97, P99 to P103 | held as far as tried | Most have only one round, and [those leave things out](#the-rounds-for-p68-and-later). |
| P95, P98 | not checked | No round tries them. |

That is 96 held, five broken and two not checked. **`laggard` could not be staged:** it got 18,874 appends a second, of the 20,000 that it needs.
The self-test passed the true history, and rejected all 67 doctored ones.

`crowded`, `slow` and `quotas`, which broke in the pass below, held. In `crowded` there was no election, and the longest pauses were 3.5 s for HTTP writers, 3.0 s for Kafka's and 1.7 s for Go's.
Those rounds break only now and then, and this pass had more cores for each, so it does not show that they are cured. They stay among the README's known issues.

### The pass on ae7ce19

An independent review ran the self-test and all the 57 rounds of that time on **ae7ce19, with seed 11101,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 4.1 million appends, and none was changed or run again. They ran four at a time on eight cores, which is half of what they should have, and the machine's load average reached 180.
That may explain some of the pauses, but it has not been shown. **P1, P5, P24, P38 and P61 are broken, and with them P33, P47, P48 and P52.**

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 650 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** | In `crowded`, Go writers had nothing saved for up to 7.7 s and HTTP writers for 7.0 s, with no election. In `distant`, a Kafka writer paused for 6.0 s, and in `quotas` an HTTP writer for 5.8 s. Elsewhere the longest pause was 4.8 s. |
| P24, P47 | **broken** | In `slow`, 139 appends waited over 3 s when the leader's link fell to 8 Mbit/s. |
| P33, P48 | **broken,** through P5 in `distant` | P33's full size was not tried. |
| P38, P52 | **broken,** for the first time in `quotas` | While one user submitted 200,000 appends at once, another's group had no offset committed for 12.5 s, and that HTTP writer paused. There was no election. The recorder itself stalled nine times in that flood, for up to 1.2 s, which is not counted. |
| P61 | **broken,** by design | An append waits as soon as three anchors hang. That is P67, which contradicts it. |
| 63 others | held, most of those from P40 on in only one round | 119 million entries compared. |
| P68 to P71, P74 to P76, P78, P79, P81, P82, P84 to P89 | not checked | They have [since been given rounds](#the-rounds-for-p68-and-later). |

Two rounds could not be staged. `laggard` got 12,045 appends a second, of the 20,000 that it needs, and `expiry` could ask for only 1,034,528 of its 1,048,576 IDs in time.
The self-test passed the true history, and rejected all 42 doctored ones.

An earlier independent run of all those rounds on **ae7ce19, with seed 10501,** found 69 of the 89 promises held, and the same 17 not checked. Three were broken: P1 by the exception alone (831 entries),
P5 in `crowded` (pauses of about 8 s), and P61. `laggard` could not be staged, at 16,839 appends a second. The self-test rejected all 42 doctored histories.

### The rounds for P68 and later

The same review then added 16 rounds, and P90 to P103. Each round was run on **ae7ce19,** with seeds 11102 to 11104, and **every promise that they try held.** The self-test rejected all of its 67 doctored histories.
The last column has the bugs that were planted in a copy of ae7ce19, several to a build. Each broke the promise named.

| round | tries | leaves out | planted and caught |
| --- | --- | --- | --- |
| `reverted` | P68, on a real process whose memory, clock and files are put back | a hypervisor | echoes and sightings are ignored |
| `resealed` | P86, by the live log and beneath a snapshot | a forced restart | no frame is in doubt, and digests are not compared. The second alone was not caught. |
| `backups` | P85, after a kill and a power cut | a disk too full to rename | the generation file is ignored |
| `objectors` | P78, with emptied and old disks | damaged ones | a lost voter abstains |
| `twice` | P69 | a second log of several replicas | foundings are not compared |
| `rehearsals` | P70, P88 | a client that starts afterwards | any key may be a successor's |
| `signatures` | P87, for `restore` | `force-restart`; a relay's signature | signatures are not required |
| `upgrade-old` | P74. The other upgrades try the same edit, for P46. | an edit before the hash (W11) | blocks are not compared with their hashes |
| `upgrade-last` | P90 | security | |
| `give-up` | P79 | an archive | the flag is not needed |
| `removed-key` | P71 | forged messages under that key | the HTTP door accepts it |
| `orphan` | P76, P89, P91. The year's absence is an edit to `relays.json`. | | no absent relay is called |
| `sluggish` | P81, with syncs of 150 and 400 ms | commits of over 4.6 s (H5) | a body has only 10 s |
| `long` | P82, P84 | | a handover to a distant replica is made |
| `hoarders` | P75. The leader's peak was 950 MiB. | a large state, or a lagging follower | |
| `details` | P96, P97, P99 to P101, P103 | P97's consumers | a follower is never stalled (P97) |
| `survivors` | P92 to P94, P102 | a directory of another log; `DOUBTED` | |

No round tries P95 or P98. Several rounds had to be corrected before they were staged, and two gave a false break at first. `resealed` left a replica stopped when its staging failed.
`details` took a follower on a hung disk for one that had stopped copying, while it still copied into memory. It now waits until that follower's log stands still.
`resealed` needs a snapshot in under 0.6 s, and cannot be staged on a starved machine.

The review found two more things:

- **A false alarm.** In `resealed`, the reverted leader exits with "this replica holds committed entries that the cluster has lost", and blames a rolled-back disk among the others. Nothing was lost, and what it held was never committed.
  It must be emptied by hand, against P18. The runbook advises that for a reverted leader. The message has since been corrected ([W29](../bugs/recovery/W29-a-false-report-of-lost-entries.md)).
- **A weak check.** The forged "superseded" in `relay-key` named no leader, so a replica that had found a leader would have ignored it under any key. It now names one, a true successor's key is seen to stop a replica with it, and P39 still holds.

### The partial pass on 1d577da

After the first fixes that followed ae7ce19, the same review ran the self-test and 62 of the 73 rounds on **1d577da, with seed 11107,** as crowded as before. They saved 2.7 million appends, and lost or doubled none.
94 promises held. Only **P5 broke, in `retention`:** a Kafka writer paused for 5.9 s when two replicas returned far behind and two others were killed. The load average was over 200 then.
`quotas` held this time, with no pause of over 0.6 s. `signatures` was not staged, since too little had been archived. It now fills the archive itself, and held at ad79748.
These were not run, so this pass says nothing of their breaks: `machine`, `anchors`, `slow`, `distant` and `crowded`. Nor were `catchup`, `expiry`, `thin`, `saturated`, `laggard` and `bounded`.

### The reproducers at ae7ce19

Each of the 81 [reproducers](#the-reproducers) was run. 72 held, among them every loss and wrong answer that could be staged. The nine others are the same as at 373dcb2. Six were run again with only their staging changed.

| bug | why it did not hold as it is | with the staging mended | the nearest test here |
| --- | --- | --- | --- |
| L7, two cases | `member` refuses their growth. | held, with `--may-fork-if-old-disks-return` | The same fault, simulated: `old-machines-of-a-smaller-cluster` for the replica that was removed while down, and `old-machines-of-a-cluster-that-shrank` for the one that was up. They allow the old machines no append at all. |
| L9 | the same | held, with that flag | `sole-voter-restored`: the same fault and verdict, but simulated, with three replicas and a harder rollback |
| W2, pairs | A quota refuses the flood. | held, with the quota raised | `TestWhatIsInUseIsNeverForgottenToMakeRoom`: the same verdict, but its flood ends at the quota |
| S3 | A quota keeps one user from filling the door. | held, with the quota raised | `TestRemovingAUserEndsIdleConnectionsAtEveryDoor`: the same verdict, with one connection at each door |
| H13 | A quota refuses the groups. | held, with the quotas raised | `TestTheCoordinatorStartsAgainWhenItsSessionEnds`, which ends the session directly |
| H12 | A quota refuses the flood. | not run | `TestAForgottenProducerIsNeitherDoubledNorStuck`; round `producers` |
| H3, two cases | **They show their outage,** since they do not run `give-up`. | not run | `TestALostFrameCanBeGivenUp`; round `give-up` |

### The pass on 0c452b7

An independent review ran the self-test and all 57 rounds on **0c452b7, with seed 10201,** on 2027-01-05.
They saved 4.5 million appends, eight rounds at a time on 32 cores, and none was changed or run again. The load average reached 257.
**P1, P5, P23, P61 and P66 are broken, and with them P33, P47 and P48.** `laggard` could not be staged: the cores gave it 19,978 appends a second, of the 20,000 that it needs.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 1,795 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** | In `crowded`, Go writers had nothing saved for up to 13.2 s, and HTTP writers for 9.1 s. In `distant`, a Kafka writer paused for 5.8 s when two replicas were cut off, just after another had thawed. Elsewhere the longest pause was 3.9 s. |
| P23, P47 | **broken** | `crowded` had two new leaders in 40 s, with no fault but its full links. |
| P33, P48 | **broken,** through P5 in `distant` | Memory, restarts and a client that reaches only a relay held. P33's full size was not tried. |
| P61 | **broken,** by design | An append waits as soon as three anchors hang. That is P67, which contradicts it. |
| P66 | **broken,** on 1 of 54 connections | In `renewals`, the relay's HTTP door neither sent an alert nor hung up in the 3 s after a client sent it a session ticket. The record does not show whether it would have served another request. A cause was then [found by reading, and fixed](../bugs/operating/S8-a-ticket-outlives-its-alert.md). Every limit on new keys held. |
| P2 to P4, P6 to P22, P24 to P32, P34 to P39 | held | 129 million entries compared, and 531,000 checks of linearizable answers. P20 had three checks. P24 held in `slow`, but nothing tried a slow follower at full speed. |
| P40 to P46, P49 to P60, P62 to P65, P67, P72, P73, P77, P80, P83 | held as far as tried | Most have only one round. P77's late copy was not tried, nor P73 at clients or across an upgrade, nor what N45 and N46 admit of P56 and P53. |
| P68 to P71, P74 to P76, P78, P79, P81, P82, P84 to P89 | not checked | No round tries them. |

The self-test passed the true history, and rejected all 42 doctored ones.

### The partial pass on 128691a

Three fixes followed: two to what a forced restart archives, and the one for P66. An independent review then ran the self-test and 16 rounds on **128691a, with seed 10301,** eight at a time on 30 cores, and none again:
`renewals`, `restore`, `rescue`, `access`, `abuse`, `relay-key`, `twins`, `holder`, `unwinnable`, `strict`, `power`, `mix`, `crash`, `upgrade`, `producers` and `members`.
They saved 1.2 million appends, and **all 46 promises that they check held,** P66 on all 54 connections. The longest pause was 2.8 s. The self-test rejected all 42 doctored histories.

`machine`, `crowded` and `distant` were not run, nor was P61 checked, so those breaks stand. P66 broke on only 1 connection of 54, so one pass says little of its fix.
The review also found [a case in TLS 1.2](../bugs/operating/S8-a-ticket-outlives-its-alert.md) that the fix at 128691a misses, and that no round tries.

[One more fix to forced restarts](../bugs/archive/L27-the-order-of-the-survivors.md) was followed by the self-test, `restore`, `rescue`, `archived`, `unmounted` and `retention` on **90ec85f, with seed 10401.**
All 29 promises that they check held. The only later change to the program is one line, for that case in TLS 1.2.

### The passes on bd6d640 and 5fe264a

An independent review ran the self-test and 55 rounds on **bd6d640, with seed 10101,** three at a time on five busy cores. They saved 3.6 million appends, and none was run again.
`distant` and `slow` were not run, and `laggard` could not be staged, so P24 was not checked, nor distance in P33 and P48. These were broken:

- **P1,** by the README's exception alone: `machine` lost 1,537 confirmed appends.
- **P5, P23 and P47** in `crowded`. Go writers paused for 22.6 s, Kafka's for 6.2 s and HTTP writers for 6.1 s, and there were nine new leaders in 40 s.
  On those cores 1bff446 then had five and seven, with seeds 10101 and 9201, and later code one with each, so it was no regression.
- **P61,** by design, as above.

The rest of what the rounds try held, P66 included. The self-test rejected all 42 doctored histories. A build that allows 17 renewals and holds long handshake messages broke P66,
and one that believes a forged anchor for good broke P62.

The self-test and 28 rounds were then run on **5fe264a, with seed 10102.** They saved 1.6 million appends, and lost or doubled none. Only **P5 broke, in `upgrade`:**
after a power cut of all five, two Kafka writers paused for 5.4 and 5.7 s. A build shared the five cores then, which may explain it, but that has not been shown.

### The pass on 1bff446

An independent review ran all 54 rounds and the self-test on **1bff446, with seed 9201,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 3.6 million appends, eight rounds at a time, and none was run again. Simulator sweeps shared the 32 cores, and the load average reached 430.
**P1, P5 and P24 are broken, and with them P33, P47 and P48.** The crowding may explain some of the pauses, but that has not been shown.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 583 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** | In `distant`, HTTP writers had nothing saved for up to 12.0 s after a power cut from which only three replicas returned at first. Kafka writers paused for 7.2 s in that round, and Go writers for 3.3 s. In `crowded`, Go writers paused for 9.5 s and HTTP writers for 8.5 s, with no election. Elsewhere the longest pause was 4.3 s. |
| P24 | **broken** | In `slow`, 14 appends waited over 3 s when the leader's link fell to 8 Mbit/s. That leader was replaced after 1.6 s. The round held at 373dcb2, and the cause is not known. |
| P33, P48 | **broken,** through P5 in `distant` | P33's memory and restarts held in `bounded`. Its full size was not tried. |
| P47 | **broken,** through P24 in `slow` | Load alone set off no election. |
| P2 to P4, P6 to P23, P25 to P32, P34 to P39 | held | 106 million entries compared, and 363,000 checks of linearizable answers. `producers` saved nothing twice. P20 had three checks. |
| P40 to P46, P49 to P61, P63 to P65 | held as far as tried | Most have only one round. P52's quotas on memory were not tried. |
| P62, P66 | not checked | No round tries them. |

**`laggard` could not be staged:** the cores gave it 16,300 appends a second. So nothing here tried a slow follower at full speed. The self-test passed the true history, and rejected all 35 doctored ones.

The server has changed since. In particular the simulator found [a Kafka batch saved twice](../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md), which these rounds missed. Its fix is not in this pass.

### The passes on 373dcb2

An independent review ran all the 42 rounds of that time on **373dcb2, with seed 9101,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
They saved 3.6 million appends, three rounds at a time on 12 busy cores, and none was run again. **P1 and P5 were broken.**
The [rounds that were added afterwards](#the-newer-rounds) also broke P4, P23 and P47.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 4,038 confirmed appends. P2, P3 and P6 fall with it there. No other round lost any. |
| P5 | **broken** | In `distant`, Kafka writers paused for 7.1 s after a power cut, and an HTTP writer for 5.2 s when one site froze just after another had returned. Elsewhere the longest pause was 3.2 s. |
| P2 to P4, P6 to P19, P21 to P32, P34 to P39 | held | 105 million entries compared, and 419,000 checks of linearizable answers. `laggard` could not be staged: the cores gave it 18,800 appends a second. |
| P20 | held, with one check | Two of its three rollbacks were noticed, which makes them no test of it. |
| P33, P50, P52 to P54 | not checked | |

The self-test rejected all 29 doctored histories.

An earlier independent run of all rounds on **373dcb2, with seed 8201,** broke only P1, by the same exception: 2,174 appends were lost. Its longest pause was 4.4 s, and
it rejected all 29 doctored histories. **It made no check of P20,** nor of P33, P50 or P52 to P54.

### The newer rounds

P20 went unchecked because its rounds were timed by the manifest, which used to be written once a second and is now written with every flush. So the holder
had mostly noted the victim's progress, and exposed the rollback. Now only the log itself reaches the holder before the crash. A whole pass that makes no check of a promise
that it is meant to reach now fails. The check also called any loss in `unwinnable` the README's exception, although witnesses are in reach there. That now breaks P40.

It gives verdicts up to P66, has 54 rounds, and rejects 35 doctored histories. No round tries P62 or P66. These were the first runs, on four crowded cores:

| round | tries | commit, seed | verdict |
| --- | --- | --- | --- |
| `crowded` | P5 and P47 with every link full | f01cd73, 9103 | **P5, P23 and P47 broken.** Go writers had nothing saved for up to 22 s, HTTP writers for 8.0 s and Kafka's for 5.7 s. There were three elections, with no fault. This is [finding 2](#findings). |
| `producers` | P4 and P44 when Kafka producers are forgotten | 373dcb2, 9102 | **P4 broken.** Three retries were saved twice: a first batch that was dated anew (W2), a later one that was, and an unchanged first batch at its sixth try on one connection. The last two need a client that retries a fatal error. None was forgotten early. All three have been [fixed](../bugs/kafka/W2-forgotten-producers.md) since, and the round then held with the same seed. |
| `groups` | P50 | 373dcb2, 9102 | P50 held. **P5 broke:** two Go writers paused for 6.7 s after a power cut. The cores were so crowded that the disks took 7 s to mount, so the cause is not known. |
| `lone-holder`, `far-holder` | P20 | 373dcb2, 9102 | held, and neither rollback was noticed |
| `gateways`, `forged`, `rescue`, `anchors`, `three-bits` | P51, P40, P53, P61, P64 | 373dcb2, 9102 | held |
| `upgrade`, `upgrade-old` | P54 and P63, from 373dcb2 and a6f969f | f01cd73, 9102 | held |
| `quotas` | P52, but for the quotas on memory | f01cd73, 9103 | held. Two runs before it were not staged, through mistakes in the round. |
| `bounded` | P33's memory and restarts, from 0.24 to 1.4 GB | f01cd73, 9103 | held. Neither 150,000 a second, 2 TB nor a soak was run. |

Some rounds were run again as fixes came in, mostly at half the load. None of these is a whole pass.

| commit | seed | rounds | broken |
| --- | --- | --- | --- |
| 7c475a5 | 9105 | 29 | P1 in `machine`. P4 in `producers`: three duplicates, each now only after an error that stock clients take as fatal. P14 and P63 in `upgrade-old`, where a writer had not settled an unknown append first, as the runbook asks. The round now sees to that. |
| b2abe04 | 9106, 9107 | 16, and `bounded` | nothing. `bounded` was found to measure before the caches were full, and now starts at 0.54 GB. |
| 4387f25 | 9108 | `crowded`, `distant`, `bounded` | P5 in `crowded`: 10.1 s for Go writers and 5.7 s for HTTP, with no election. `distant` paused for 4.6 s. |
| 4387f25 | 9109 | 13 | nothing |

The newer checks can fail. A build that ignores evidence of commits broke P20 in `far-holder` and P40 in `unwinnable`, though `lone-holder` missed it. One that believes
any proof broke P40 in `forged`, and one that forgets a member's silence at an election broke P50.

### The reproducers

The 81 reproducers of the reviews of a6f969f were each run once on 373dcb2. 72 held, two still showed their outage, and seven could not be staged. Those nine were ported. So were all
that roll a disk back by copying files, since a copy is now noticed: they put back an image of the block device instead. Each of those was run with the data disk alone rolled back,
which is the original fault, and with the anchor too, which is a harder one. No verdict was changed. The reproducers are not in this repository.

| bug | what the port changes, and why | at 373dcb2 | covered here by |
| --- | --- | --- | --- |
| L7, three cases | Images. Two cases add `--may-fork-if-old-disks-return`, since `member` refuses their growth. | Held. **With the anchors too, one forks under `strict_recovery`:** the replica that was removed while down. | scenario `old-machines-boot-first`; rounds `growth`, `removed` |
| L8, two cases | Images. | Held. **With the anchors too, both fork:** after a plain replacement among five, and after growth from three to five. The intact majority goes on. | scenario `old-machines-meet-the-majority`; round `removed` |
| L9 | Images, and the same flag. | held both ways | scenario `sole-voter-restored` |
| L12 | Images. | held both ways | rounds `holder`, `unwinnable` |
| W2, pairs | The quota on state is raised, so that the flood is as large as it was. | Held, since nothing is forgotten so soon. | `TestWhatIsInUseIsNeverForgottenToMakeRoom`; round `producers` |
| H12 | The flood stops at the quota, and the port then waits the six minutes that forgetting takes. | **Still shows, mildly:** kafkajs has 1 send in 10 fail, where all used to. | `TestAForgottenProducerIsNeitherDoubledNorStuck` |
| S3 | The quota on connections is raised, so that one user can fill the door. | held | `TestRemovingAUserEndsIdleConnectionsAtEveryDoor` |
| H13 | The quotas on groups are raised, so that one user can make 34,000. | held | `TestTheCoordinatorStartsAgainWhenItsSessionEnds` |
| H3, two cases | They run `tideline give-up`, which the runbook now asks for. | held | `TestALostFrameCanBeGivenUp` |

At b2abe04 the ports gave the same verdicts; H12's was not repeated. The forks lie within the README's exception. L6's cases were left alone, since there the copy is the fault.

### The pass on c1dd8f0

An independent review ran all 42 rounds on **c1dd8f0, with seed 8101,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
The rounds saved 4.0 million appends. They ran eight at a time on 32 busy cores, and none was run again. **P1 and P18 were broken.**

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 5,213 confirmed appends. A machine was rolled back with its anchor, with no holder, witness or archive in reach. P2, P3 and P6 fall with it there. No other round lost any. |
| P2 to P4, P6 to P17 | held in every other round | 112 million entries compared, 438,000 checks of linearizable answers, and 1.1 million refusals |
| P5 | held | The longest pauses were 4.3 s in `distant` and 3.4 s in `power`. One pass does not clear the earlier breaks in those two rounds. |
| P18 | **broken,** once | In `mix`, a replica that was started 90 ms after a SIGKILL exited, because its Kafka port was in use. Its next start worked, and nothing was lost. The likely cause is the killed replica's watchdog, which shares that port. |
| P19, P26, P28 | **broken** by the checker's rule, through that one exit | It charges a break of P18 to each kind of fault in the round. No check of their own failed. |
| P20, P21 | held | P20 had only two checks. For P21, see the loss in a test of package `raft`, below. |
| P22 to P25, P27, P29, P30, P32 | held | |
| P31 | held | The sizes only. |
| P33 | not checked, but for distance | |
| P34 to P39 | held | With the same limits as in the pass on 0529a1e. |
| P40 to P49, P51, P55 to P60 | held as far as tried | The same rounds and limits as in the pass on 0529a1e. A break would show under an older number. |
| P50, P52 to P54 | not checked | |

**The self-test gave no verdict.** It passed the true history and rejected the first 7 of its 29 lies. Then it crashed while telling the eighth, on an append
with no recorded call (`doctor.go`). The rules are the same as when it [rejected all 29](#the-check-can-fail).

**Outside these rounds,** the review found [a loss under strict recovery](changed-tests.md#the-last-review) in a test of package `raft`. It needs an old machine
and damaged holders, which together make a majority. It is fixed only for an old machine that is itself damaged.

**Since then.** The port is [waited for](../bugs/operating/H18-port-held-after-a-kill.md), and the self-test passes over such an append. At 20433a4, `mix` and the self-test passed under
the same seed. That run was not independent, and no other round was repeated. The loss is [L21](../bugs/recovery/L21-old-disk-beside-a-damaged-holder.md), which has since been fixed.

### The pass on 0529a1e

An independent review ran all 42 rounds on **0529a1e, with seed 7701,** on 2027-01-05, against [the list of promises](../../test/promises/promises.md).
The rounds saved 3.4 million appends, and had five cores, mostly three rounds at a time. **P1 and P5 were broken.** P28 was too, and has since been fixed.

| promise | verdict | evidence |
| --- | --- | --- |
| P1 | **broken,** by the README's exception alone | `machine` lost 1,646 confirmed appends. A machine was rolled back with its anchor, with no holder, witness or archive in reach. The loss was recorded. P2, P3 and P6 fall with it there. No other round lost any. |
| P2 to P4, P6 to P17 | held in every other round | 79 million entries compared, 319,000 linearizable answers and 1.2 million refusals, in the first 40 rounds |
| P5 | **broken,** in three ways | See below. The first has since been fixed. |
| P18, P19, P22, P26, P27, P29, P30, P32 | held | No node crashed or failed to rejoin. |
| P20, P21 | held | P20 had only two checks. The simulator does lose entries to a distant holder with a slow disk (N20). |
| P23 to P25 | held | Also with one slow follower at over 20,000 appends a second. |
| P28 | broken, and since fixed | It held under this seed. See the first case below. |
| P31 | held | The sizes only, and not the millions. |
| P33 | not checked, but for distance | Neither 150,000 a second, 2 TB nor a soak was run. |
| P34 to P39 | held | P38 with three kinds of hostile request. Not the rights to groups or administration. |
| P40 to P45, P56 to P60 | held as far as tried | `holder`, `unwinnable`, `machine`, `twins`, `recreate`, `expiry`, `growth`, `mark`, `archived`, `removed`, `bit`, `bit-power`, `unmounted`, `delete-old`, `double`. Not forged proofs, 24 idle hours, the refusals of growth, or a second `found`. |
| P46, P47, P49, P51, P55 | held, but tried only in part | An unmounted archive; full links and slow leaders; default franz-go beside a frozen process; one relay and no gateway; every Go client was closed. |
| P48 | **broken** | The second case below. Neither a large state nor a client that reaches only a relay was tried. |
| P50, P52 to P54 | not checked | |

**How P5 broke:**

1. **A leader with a full disk was not replaced in time,** although three others had room. In `full`, nothing was saved for 5.6 to 7.7 s in 4 of 7
   runs since fe7d608, mostly on a busy machine. It did not show under seed 7701, but no fix had been made. Such a leader went on saving
   groups' offsets in its reserve (8c84f52). b9bbe78 fixed that: at 900abb4, under the seeds that had failed and as busy, the longest pause in four runs was 1.3 s.
2. **Between sites 150 ms apart,** in 2 of 4 runs of `distant`. At fe7d608 Kafka writers paused for 5.4 s after a power cut, and HTTP writers for 5.6 s
   when one site was cut off just after another had returned. Under seed 7701 the longest pause was 4.7 s.
3. **After a power cut,** in `power` under seed 7701, Kafka writers paused for 7.5 s and HTTP writers for 5.2 s. That counts 2.7 s in which a process was
   starting, probably because the cores were oversubscribed. With fewer rounds beside it, the same seed paused for 2.8 s. That does not prove the cause.

### Other runs

| commit | seeds | rounds | broken, or not staged |
| --- | --- | --- | --- |
| 8a85178 | 7101 | the first 22 | P15 in `twins` and `mix` |
| a build from before the fixes that follow 8a85178 | 7201 to 7209 | the newer rounds, but for `saturated` | `mark`, `archived`, `bit`, `bit-power`, `removed`, `double`, `recreate`, `delete-old`, `unmounted`, `expiry`, `thin`, `relay-key`, `distant` and `machine`. `bit`, `double`, `expiry` and `relay-key` first missed their bugs, and were corrected. Two runs were void, since the client was too new. |
| 3501d98 | 7301 to 7305 | 22 | P1 in `machine`; P15 in `disks` and `mix`; P18 and P39 in `relay-key`; P23 in `saturated` |
| 15fd7d3 | 7401, 7402 | 15 | P1 in `machine`; P15 in `mix`. `laggard` could not reach its rate on shared cores. |
| fe7d608 | 7501 | 26 | P5 in `full` and `distant`. `expiry` ran out of time on shared cores. |
| 178a557 | 7501, 7601 to 7604 | `full` | P5 under 7601, 7603 and 7604, and P28 in one of those |
| 900abb4 | 7601 to 7604 | `full` | nothing |

### The check can fail

It rejected all 29 doctored histories under the right promise, and passed the original. A build with no fsync broke P5 and P18.
So did disks that ignore flushes. In three earlier runs those left a file system that would not mount, so the check now repairs that first.

## A review of recovery and membership

An independent review read the code at `1db53ef`, and tried its suspicions in package `raft`'s rig and on simulated disks. It found three bugs, which are fixed:

- [L24](../bugs/consensus/L24-forgotten-promotion.md): under strict recovery, a Lost holder that had forgotten its promotion let a log without its frame win.
- [L25](../bugs/recovery/L25-a-later-term-excused-an-old-disk.md): a later term excused a data disk that was behind its anchor.
- [W13](../bugs/archive/W13-rehearsal-in-the-live-archive.md): a rehearsal could file uncommitted entries in the live cluster's archive, and a real restore then kept them.

These found nothing. The random schedules and stories were not kept.

| what was tried | runs |
| --- | --- |
| Random schedules with changes of members, damage, emptied disks and data disks rolled back under their anchors: strict beside one old machine, strict with two runs of one replica, and not strict | 2,500 of each |
| Schedules in which the members change, a part of the cluster commits, and then one machine is rolled back whole and any others are harmed. With L24 put back, 1 of 1,500 fails. | 20,000 |
| Random frames given up, then restarts, a rebuild, and a second restore or forced restart, with reads from random places after each | 60 |
| Fresh seeds from 7,000,001 at `1db53ef`: plain, `--kafka` and `--rescues`. Only `--rescues` 7027011 failed, by missing promise 5. It was not traced. | 3,000, 1,500 and 1,500 |

Loans, reverts of memory, second foundings, seed files, the archive's copy of the anchor, a drop that overtakes a full queue, and the upgrade from `373dcb2` had no test of their own in this review. Reading them showed no other fault.

A second review aimed tests at four of those. Second foundings gave [L26](../bugs/archive/L26-a-rescue-mixed-two-foundings.md), and seeds gave [W14](../bugs/archive/W14-a-frame-in-doubt-beneath-a-seed.md).
`found` also [overlooked the archive's copies of the anchors](../bugs/recovery/L11-founded-again.md#two-foundings-are-two-logs). All three are fixed. How a replica writes and recalls its own copy was again only read.
Loans lost nothing in 6,000 random schedules, with restarts, old and damaged disks, and loans that came twice or seconds late. Those were not kept, and are weak evidence: with a loan from a worse log allowed, 1 of 900 failed.

## A review of the upgrade

An independent review built a6f969f and 373dcb2, and followed [the runbook](../../docs/runbook.md#an-upgrade) from each on real processes, about 60 times in all, on 2027-01-05. The load was light: numbered HTTP appends,
idempotent Kafka batches and a group's offsets. Afterwards every replica and the relay had to serve all that was acknowledged, once and in its place, and `verify` had to agree. Most runs went on to
rebuild a replica and to force a restart, and some to restore. **Nothing was lost or saved twice.**

- **Settings:** with and without security and `strict_recovery`, an archive with dropped segments, `delete_old`, smaller segments afterwards, and one, two, three or five voters.
- **Before:** a clean stop, or `kill -9` under load; a replica and a relay far behind; emptied replicas; members replaced, removed or half added; a restore or a forced restart; both upgrades in turn.
- **During:** only three replicas at first; two upgraded while three went on; every replica killed at each of its first writes, syncs and renames. No power was cut. kcat produced and consumed 20,000 records across each upgrade.
- **Going back:** both old programs refused an upgraded directory, even one with a single new copy of the manifest, and changed no byte of it or of the anchor. Three old backups, copied over the files, served nothing.

It found and fixed [a pause of `delete_old` that could fill the disks](../bugs/removal/H20-old-segments-outstay-retention.md) and [states that differed](../bugs/storage/W20-upgraded-states-differ.md), and corrected the runbook on signatures and on dead clusters.
A relay that had just joined a cluster of one logged `recovery.awaiting-holder` with no cause. That is [fixed too](../bugs/reads/H21-a-relay-awaited-a-holder.md).

## On separate machines

This is the fifth audit, of 2027-01-05. It is an independent review, by someone who wrote none of the log. Every round ran the server
and client of 292d1e6. The [first](first-audit.md), [second](second-audit.md), [third](third-audit.md) and
[fourth](fourth-audit.md) are in the journal.

**No entry was lost, doubled, reordered or read stale in any round, at any door. Through 201 faults, no writer paused for over 2.8 s while a majority
was connected. But when the load filled every node's link, with no fault at all, there were elections and writers paused for up to 30 s.**
That breaks promise 5 and the rule on steadiness. See the [findings](#findings).

### What is promised, and the evidence

"Held" means in every [round](#the-rounds), at every door that has the feature. A rule in quotes is one of `assay/check`.

| | promise | how it was checked | result |
| --- | --- | --- | --- |
| 1 | A saved append survives whatever leaves a majority of disks intact. | Readers find it at its receipt's index and offset: "lost entry". | held |
| 2 | All readers see prefixes of one order. | Every entry read from any replica or relay goes into one table: "two orders". Its bytes are compared: "corrupt entry". | held |
| 3 | A linearizable read reflects every append acknowledged before it. So do `End` and Kafka's latest offset. | "stale read", at every replica and relay, cut off or not. | held |
| 4 | With no majority an append is refused or unknown. A retry appears at most once. | "duplicate", with numbers repeated from new clients and at other nodes, and with idempotent Kafka producers. | held |
| 5 | Appends resume once a majority has been connected for 5 s. | "pause over 5 s", for each steady writer. | held through faults; **missed in both rounds with full links** (finding 2) **and in 5 of 10 rollback trials** (finding 1) |
| | So they do for a client that cannot reach the leader, and for a Go client that can reach only relays. | The same rule. Eight writers on each load machine could dial only the relays and gateways. | held through faults |
| 6 | An old or empty disk catches up before it votes or answers. So does a relay. | Its first answers hold all that was acknowledged before it started: "answer before catching up". | held for answers; a vote shows only through 1 and 2 |
| | After a rollback, nothing is lost while an intact holder is connected, however slow it is. | [Seven trials](#rollback-trials), three of them with no witness. | held |
| | With no holder in reach, a Go client or a relay that knows of a commit makes the quorum wait. | One trial of each. | held |
| | With no holder and no witness, the loss raises an alarm, and the holders stop. | One trial. | held |
| | One slow machine slows nobody for more than a second or two. | Writers' waits and readers' lag, second by second. | Go writers waited up to 2.3 s; **missed once for a reader** (finding 5) |
| | While a sound majority stays connected, the others set off no election, and nor does load. | Elections in the logs were compared with the faults, where those did not overlap. | held through faults and a flood; **missed with full links** (findings 2 and 3) |
| | A refused call puts nothing in the log, and no failure is both refused and unknown. HTTP's statuses and Kafka's codes mean what their pages say. | "refused append appears", with timeouts from 2 ms, and with relays dying while they held writes. | held |
| | A repeat gets the first place and is marked as a repeat. Other contents under a saved number are refused. | Two clients with one ID race for each number. The winner is then repeated, and a third content is tried. | held, for Go and HTTP |
| | An append's entries are saved side by side, or not at all. | "partly saved append", with up to 5,000 entries over 500 streams, which are applied in slices. No read may find the log ending inside one. | held |
| | A condition fences off a second writer. | Writers at two doors race for one stream: "condition ignored". | held |
| | Indexes and offsets are dense, nothing is invented, and an entry has the same offset at every door. | "offsets not dense", "entry that nobody sent" | held |
| | A client's saved appends are in the order submitted, even when it moves to another node. | "append out of order", which also holds them to real time. | held |
| | A read has no gap or repeat when it moves to another node, at any door. | "read with a gap or repeat". Some reads are fast and free to use several nodes at once; whether they did was not recorded. | held |
| | A named ID is remembered. A retired ID and a number that skips ahead are refused. | Its last number is asked for after each restart; "skipped number or retired ID accepted". | held |
| | By default the log remembers what a client might still ask. | "saved without its index" | held |
| | A part of an HTTP answer never looks like the whole. | The recorder parses each. | held |
| | A Kafka group's committed offset is kept. `OFFSET_OUT_OF_RANGE` is never said for lag. An active producer is not forgotten. | Commits are asked for again. The recorder fails on either of the others. | held |
| | A replica or relay comes back by itself from its own disk, an empty directory or a copy. | Each was done. At the end every node must serve the log's last entries. | held, and none crashed; but see finding 6 |
| | A gateway takes native and HTTP writes under the same promises. | All the rules, in round 7. | held |
| | Closing a Go client ends every call at once. | The recorder closes each of its clients. | **missed once** (finding 4) |

Promised, and **not checked** here:

- Harrowgate's load for more than half a minute, its thousands of clients, distant sites, and a large state.
- TLS, logins, rights and quotas, and that one client cannot hurt the rest. `go test ./assay` has three faults with security.
- Full disks, damaged files, moved clocks and changes of membership. The third audit had them, on the old write path.
- An archive. All rounds used `delete_old`.
- Syncs under `direct_io`. The rounds with power losses used buffered writes, since that power loss keeps direct ones.
- Kafka clients other than franz-go, Kafka's answer to a changed repeat, rebalances and administration. Nor clients with default timeouts:
  replicas were frozen with their watchdogs running, but these producers would have moved anyway.
- The command line's exit codes, reads from a time, the limits on sizes, the expiry of IDs, and that memory is bounded.
- A witness that comes late, forged proofs, set-aside entries, a foreign directory, three lost disks, `force-restart` and `restore`.

### The rounds

A round had five 4-core VMs for the replicas, three 3-core VMs for a relay each, and two 8-core VMs for the load. Their network is tunnelled, and
its speed varies. The load was about 25,000 appends of 1,000 bytes a second, with a surge to 80,000 for 9 s in every 26. It came from 216 pipelining
Go writers, a quarter of them with short timeouts, 30 idempotent Kafka producers with every codec, and about 30 HTTP writers, with over 400 readers.
Each load machine also sent an append of 2.5 to 5 MB every 2 s. Every round that was started on these machines is listed.

| round | entries in the log | saved / refused / unknown calls | faults | longest pause: native, HTTP, Kafka | checker's verdict |
| --- | --- | --- | --- | --- | --- |
| 1: a script of faults, then overlapping ones | 11.2 M | | | | **none:** a recorder hung, and its record was cut short (finding 4) |
| 2: the same schedule | 11.2 M | 9.04 M / 467,000 / 916,000 | 70 | 1.5, 2.3, 2.8 s | passed; finding 6 |
| 3: power losses and slow machines | 10.4 M | 8.33 M / 350,000 / 888,000 | 28 | 1.9, 1.4, 2.6 s | passed; findings 5 and 6 |
| 4: overlapping faults | 4.7 M | 3.78 M / 136,000 / 415,000 | 53 | 1.7, 2.1, 2.8 s | passed |
| 5: old copies of directories, two at once too | 3.5 M | 2.78 M / 35,000 / 329,000 | 5 | 0.4, 0.4, 0.7 s | passed |
| 6: a flood of about 260,000 a second for 28 s | 7.2 M | 6.17 M / 1.06 M / 620,000 | 0 | 2.6, 0.7, 2.0 s | passed, with no election |
| 7: faults, with four gateways and one relay | 5.2 M | 4.18 M / 89,000 / 417,000 | 45 | 0.8, 1.4, 1.7 s | passed |
| 8: every node capped at 400 Mbit/s for 42 s | 2.1 M | 1.75 M / 793,000 / 142,000 | 0 | **14.2, 5.1, 13.4 s** | **failed,** with 9 elections |
| 9: the same, without the large appends | 1.9 M | 1.69 M / 844,000 / 183,000 | 0 | **25.3,** 3.1, **29.8 s** | **failed,** with 3 elections |

The faults were kills, shutdowns, pauses, a starved processor, emptied directories (two at once, too), old copies, handovers, and
partitions: clean, one-way, partial, and from only the clients or the relays. Power was cut to the leader, to one relay, to all relays, three times to
all five replicas, once with two staying down, and once to all eight nodes. Only faults that happened are counted, once for each node that they struck.

Round 3 also had eight slow machines, for 7 s each, which are not counted. They were a follower and the leader at 150 Mbit/s, with 100 ms of delay
and with 5% loss, a relay with that delay, and a leader with a disk of 10 MiB/s. Each slow leader was replaced in 1.0 to 1.7 s.

The surges are there to move writers between the leader and the proxies. The leader's own share of the writes shows that they did: in rounds 2 to 5 it fell
from over 70% to under 10%, and rose above 50% again, among the faults.

A pause counts only while some three replicas were up, whole and connected. In round 2, faults that struck while two replicas were being rebuilt
left no majority, and writers waited for up to 10 s. The Kafka producers have the settings that [kafka.md](../../docs/kafka.md) gives. A steady HTTP writer
tries the next replica after a second, so two silent ones cost it 2 s.

The surges, the largest appends and the use of gateways were added to a copy of `assay`, and [are not in this repository](fifth-audit.md#changes-to-the-recorder).

#### Rollback trials

Each ran on one 4-core VM, at 10,000 appends a second. Replicas 3 and 4 are killed. Replicas 1, 2 and 5 acknowledge for half a second, and are
killed, as is the relay if there is one. The disk image of 2 is rolled back, and 2, 3 and 4 start. Replica 5, now the only holder, either
starts 7 s later, or starts at once with its link capped for 6 s.

| witnesses | the holder | entries lost | pause after the holder's start |
| --- | --- | --- | --- |
| Go clients | late | 0: the quorum waited | under 5 s |
| a restarted relay; the writers use HTTP | late | 0: the quorum waited | 0.6 s |
| none; the writers use HTTP | late | 5,025, which is the [stated exception](../../docs/guarantees.md#the-promises) | none. The alarm was raised, and both holders stopped |
| none | 50 Mbit/s | 0 | 3.8 s |
| none | 20 and 5 Mbit/s | 0 | **6.1 and 6.4 s** |
| Go clients | 50 Mbit/s | 0 | **5.4 s, for one writer** |
| Go clients | 20 and 5 Mbit/s | 0 | **over 6 s, for all** |
| Go clients, with `strict_recovery` | 50 Mbit/s | 0 | it waited for replica 1, as it should |

### Can the check fail?

Round 4's record was altered in nine ways, one at a time: a lost entry, a duplicate, a refused append in the log, two winners of one sequence number,
a wrong Kafka offset, another order at a relay, a gap in a read, a stale read and a long pause. The checker rejected each.
`go test ./assay/check` does the same for every rule with a small history.

A build with both syncs removed lost power on all five replicas, and failed with "lost entry" and "pause over 5 s". All five found their logs damaged and
never resumed, so the lost entries that the checker names are only those that no reader had yet seen. The third rollback trial shows that those trials can lose entries.

### Findings

They are given as they were at 292d1e6, and have not been tried again on separate machines. The round `saturated` above showed
the third, and no longer does. The README's known issues say what is open now. The [journal](fifth-audit.md) has the evidence.

1. **Promise 5 is missed when the only holder of the last entries has a slow link.** The others must wait for those entries, so nothing is lost.
   But the three intact replicas were connected, and the promise names no least bandwidth. The link was capped below the load of 80 Mbit/s, and most
   pauses ended only when the cap was lifted. The holder sends its 5 MB to three followers at once. It could send one copy for the others to pass on. That is not built.
2. **When the load fills every node's link, leaders are replaced and writers starve.** In rounds 8 and 9 all nodes had the same cap and segments of 1,460 bytes,
   and the load surged to 60,000 a second. The cluster as a whole never paused for over 1.5 s, but single writers had nothing saved for up to 30 s.
   In round 9 that went on under one steady leader. About nine writes in ten went to it, and not to proxies, and the log took about 8,000 a second.
   The cause has not been traced. No other rule was broken, and the backlog was gone about 18 s after the cap was lifted.
3. **One large append can depose a sound leader.** That happens when the leader's link needs more than 0.6 s to send it to four followers, since progress is counted
   in whole frames. Under load it can repeat: at 100 Mbit/s there were 20 elections in 22 s, and for 5 s nothing at all was saved. a6f969f loses its leader too.
   To see it, give each of five idle replicas a network namespace of its own, and run the first line in each:

       tc qdisc add dev eth0 root tbf rate 300mbit burst 128k latency 20ms
       head -c 5600000 /dev/urandom | base64 -w 100000 | curl "$leader/v1/append/big?lines" --data-binary @-

   The answer is `unknown`, and there is an election. At 500 Mbit/s the append is saved.
4. **A Go client's `Close` hung** for over three minutes, once, until its process was stopped. One of its connections had not been closed. A way to leak one has
   since been reproduced in a test and fixed. The audit has not been repeated after that.
5. **A reader of everything was 2.4 to 3.8 s behind for ten seconds,** after a leader with 100 ms of delay had been replaced during a surge. That was not explained.
6. **Two false alarms.** Twice a replica that was filling in its log after a snapshot reported damage, though none had been caused. One of them had just lost power.
   The fourth audit fixed one cause of that. And replicas that were merely behind warned that they were waiting for a holder, while the cluster had a leader.
7. **Kafka writers had nothing saved for 5 to 9 s after a partition healed,** in `TestPromisesHoldOnOneMachine` at `296bac5`, under the race detector beside all the other tests.
   One leader served for the first 6 s of that, and native writers paused for at most 2.3 s. The cause is not known. It happened in one of three runs of the whole check, and in none of six runs of that test at once.
   It no longer shows: in 8 runs in a row just after `967875d`, under the race detector on a crowded machine, the longest Kafka pause was 2.4 s. Which fix, if any, cured it is not known.
   That test is part of the check, and fails on such a pause.
