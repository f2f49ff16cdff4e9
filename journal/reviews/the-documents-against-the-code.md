# The documents against the code

2027-01-09. Independent reviews of 59dc9c7f listed the places where its documents contradicted each other (B), were false, had narrowed a promise (K), or gave advice in place of a safe default (C).
This is the verdict on each. Where the product falls short, the promise stays and the README has a known issue. Verdicts are by reading the code and the fixes' entries, unless they say **run**.

## Contradictions

| | about | verdict |
| --- | --- | --- |
| B1 | Set-aside entries after a true `resume` | [Fixed](../bugs/consensus/N62-a-resume-beside-a-damaged-write.md). The runbook still warns of those that 0.1.0 took. |
| B2 | A revert as "the only accident" | The other one is fixed with B1. "Only" was never proved, and is gone. |
| B3 | A restored machine loses nothing | True of a minority, and with no false word, as the changelog now says. The simulator's page names its excuse for a revert. |
| B4 | A replaced machine never counts again | True (`raft/disks.go`). The unit's comment was stale, but for a clone that shares an anchor. |
| B5 | No restart after exit 3 | The unit obeys, and Kubernetes does not. Both pages say so. Known issue C7. |
| B6 | When it is safe to empty a replica | The runbook has all the conditions in one sentence. Known issue C5. |
| B7 | Founding again | Such a disk counts as lost. The help now names the real risk, a second log. |
| B8 | Refused means absent | The promise stays. Known issue W46. |
| B9 | Removals are reported | A default Go read [fails if overtaken](../bugs/reads/C22-a-default-read-passes-removals.md). Earlier removals are known issue C22. A gap is all that Kafka's protocol can show in `_all`. |
| B10 | No trimmed entry is served | **Run:** a Kafka fetch from offset 1 had the bytes of trimmed offset 0. The promise stays. [Known issue B10](../bugs/removal/B10-the-trimmed-part-of-a-batch.md). |
| B11 | Which relays `erase` waits for | The running ones, [even unasked](../bugs/removal/t-secure-5-relays-that-are-not-asked.md). The help says that a stopped one erases when it returns. |
| B12 | Kafka's defaults are safe | Both pages now point to the clients' faults. Known issues L1, W12, W50 and W51. |
| B13 | A restart never waits | Only with its memory mark, as each page now says. Without one it is a reboot, and has a row beside P144. |
| B14 | The pause does not depend on load | That was true only of the sum, which has no term for a backlog. Reworded. Known issues H7 and K43. |
| B15 | No election for load | The promise stays, and links to known issues H7 and S6, which alone give the figures. |
| B16 | No append fails in a handover | **Run:** 13,553 HTTP appends with no ID, at four nodes, through 25 handovers, all got 200. The 504 is for a leader's failure. Kafka without idempotence was not run. |
| B17 | `segment_seconds` bounds a restore's loss | While uploads keep up. [The lag](../decisions/archive/how-far-a-restore-reaches.md) is the true bound. |
| B18 | Elections on full disks | The promise stays, and links to known issue L6. |
| B19 | Old directories open | They do, but for known issue L25, whose precaution is now an upgrade step. |
| B20 | Who gets which key | [Fixed](../bugs/security/C34-every-key-on-every-replica.md). |
| B21 | Edits to the archive are detected | But for the proved limit, to which that page now links. |
| B22 | When a producer or an ID is forgotten | Also when it finds no room on disk. "Five" and "six" minutes were both a 256th of a day, which is 5.6. |
| B23 | Several topics together in Kafka | By a transaction, and not by one produce. |
| B24 | Elections abort nothing | True of the log, but kafkajs does not retry its commit. [Known issue B24](promises-that-were-narrowed-in-passing.md). |
| B25 | A replica's memory | The bound is 1.5 GiB, so the advice is now 2 GiB. Known issue H65. |
| B26 | When the file of users is read | Once for each generation. The help says so. |
| B27 | `TidelineDeletionRefused` | The notice has six sources. The alert now covers them. |
| B28 | The list of promises | P57 and P67 hold again, by B1's fix. Floors for each user replace P112's reserve. P113 is what the code does, and the manual says so again. P137 is narrowed (N63), with known issue C5. |

## False statements

| it said | verdict |
| --- | --- |
| A rehearsal takes over no client | [Fixed](../bugs/archive/adopter-1-a-rehearsal-took-live-clients.md). |
| Edges pass any other read through | [Fixed](../bugs/reads/adopter-2-a-worker-at-an-edge.md). |
| A standby's lag bounds the loss | [Fixed](../bugs/operating/adopter-4-a-standby-gave-its-uptime-as-its-lag.md). **Run:** a restarted one says "lag unknown". |
| A certificate's end has 30 days' warning | [Fixed](../bugs/security/adopter-6-an-authority-that-ends.md). |
| Standing and entries tell an edge's state | **Run,** and [fixed](../bugs/operating/adopter-10-small-false-reports.md). |
| An edge needs no disk | **Run:** it takes 194 MB, as a gateway does. The help is corrected, and the manual gives the size. |
| `append` reports repeats | **Run,** and [fixed](../bugs/operating/adopter-10-small-false-reports.md). |
| `status` asks every relay | **Run,** and [fixed](../bugs/operating/adopter-9-status-hid-a-standby.md). |
| A rehearsal's old clients must be restarted | Fixed: it prints that clients must name its ID. |

## Narrowed promises

| | about | verdict |
| --- | --- | --- |
| K70 | An exception in promise 5 | Taken out. The waits are known issues P144 and L21. |
| K71 | "What no protocol can cover" | N62 is fixed and gone. Each item links to its proof. A slow holder and a reused mark under `strict_recovery = false` had none there, and are listed as that setting's costs. |
| K72 | Transactions | An expired ID's commit is [mostly fixed](../bugs/transactions/K13-a-commit-after-its-id-expired.md). Known issues K13, K15, K16 and [K72](promises-that-were-narrowed-in-passing.md). |
| K73 | "It may collapse" | The page says what was seen, and links to known issue K41. |
| K74 | Saving and resuming a majority | [Fixed](../bugs/recovery/K40-a-resumed-machine.md), and the advice is gone. |

## Advice in place of a safe default

| | about | verdict |
| --- | --- | --- |
| C1 | Snapshots of memory | [An archive now tells](../bugs/recovery/L22a-the-archive-tells-of-a-revert.md). With no witness a revert equals a pause, so the advice stays. |
| C2 | A practice restore | [Refused beside a live cluster](../bugs/archive/C2-a-restore-beside-a-live-cluster.md). A paused one looks dead: known issue C2. |
| C3 | Distrusted disks before `resume` | Fixed with B1. The advice is gone. |
| C4 | Saving and resuming | Fixed with K74. |
| C5 | Emptying the last good copy | [The commands and the chart wait](../bugs/recovery/C5-emptying-the-last-good-copy.md). Nothing can stop a person who deletes files. |
| C6 | Old replicas after a rescue | [They stop if they can read the archive](../decisions/archive/a-pulse-in-the-archive.md). Otherwise they cannot know: known issue K7. |
| C7 | A removed replica starts again | [It takes old disks too, which equal a power cut](../bugs/recovery/C7-a-removed-replica-starts-again.md). Known issue. |
| C8 | Founding again | Away from the cluster and the archive it [equals a first founding](../bugs/recovery/L11-founded-again.md). No archive can be the default, since only the operator knows of shared storage. |
| C9 | The anchor's device | [`init` refuses a shared one](../bugs/recovery/C9-an-anchor-on-the-datas-device.md). Other configs are known issue C9. |
| C10 | Looking after the archive | By default nothing is dropped. Once it is, no node controls the store's backups or expiry. The scrubber and an unmarked archive both raise alerts, and an empty mount point cannot be told from a new archive. |
| C11 | Upgrading | L25 concerns only 373dcb2's files, which lack what would tell. A `retention.ms` that a tool sets is a request, and to ignore it would break another promise. |
| C12 | MirrorMaker | [The steps check the copy](../bugs/removal/t-kafka-4-dead-copy-looked-finished.md). A `state.dir` is on the client's disk, which no node sees. |
| C13 | Clients after a rescue | Running Go clients, event IDs and [consumers that check epochs](../bugs/archive/K17-consumers-after-a-restore.md) are safe. A bare index names no history: known issue K17. |
| C14 | Idempotence | It is the client's setting, and without it a retry has no identity. Known issues K25, W50 and W51. |
| C15 | franz-go's purge | [The bytes are a retry's](../bugs/kafka/L1-producer-starts-again.md). Known issue L1. |
| C16 | Idempotency keys | [They last on disk, and through a restore](../bugs/writes/K11-a-forgotten-key.md). Millions are known issue K11. A proxy's retry with no key is a new request. |
| C17 | Changing a producer's user | IDs belong to their users, or one could block or probe another's. The step about traces was only for the upgrade to 0.1.0. |
| C18 | Resending after `ErrUnknown` | The client's own retries are safe by default. A second call with equal bytes may be a second event, which only the program knows. |
| C19 | `Flush` and `Close` | [Fixed](../bugs/writes/C19-flush-hides-failures.md). |
| C20 | A job's streams | [Fixed](../bugs/reads/C20-workers-with-different-streams.md), but for moves that a program makes up. The advice is gone. |
| C21 | Deleting a cursor | A worker that starts later cannot be told from a job that is meant to begin afresh, which is what deletion is for. No node sees a handler's memory. |
| C22 | Removed entries | As B9. A cursor at 0 [now stops](../bugs/reads/clients-3-a-new-job-skipped-in-silence.md). |
| C23 | Plain reads | They give a prefix, as promised. A linearizable default would fail every read without a majority, which 0.1.0 promises to serve. |
| C24 | Partitioners | The client chooses the partition, and its own choice is legal in Kafka. Reads and keyed appends refuse a topic's bare name. A condition names a stream, and partition 0 has no other name. |
| C25 | Transactions' offsets and late batches | [Fixed after an abort](../bugs/transactions/K10-a-batch-that-was-given-up.md). Known issues K10b, K16 and K72. |
| C26 | A deleted topic returns | [Fixed](../bugs/removal/C26-a-deleted-topic-returns-bare.md). Superseded records are known issue K23. |
| C27 | Passwords for relays | [Fixed](../bugs/security/K30-a-login-for-any-relay.md). The advice is gone. |
| C28 | Rights are prefixes | Stored rights and scripts of 0.1.0 mean prefixes, so to change that would lock out their users. `=orders` [is now exact](../bugs/security/access-5-an-exact-right.md). |
| C29 | Two SCRAM passwords | [Fixed](../bugs/security/C29-the-other-scram-password.md), but for known issue C29. |
| C30 | Users after a restore | [Removals are archived in a second](../bugs/archive/K33-a-restore-undoes-removals.md). What the archive never had cannot be known: known issue K33. |
| C31 | `users.toml` | A node warns when the file is edited. To heed edits would let one stale file overrule the log. Its import at an upgrade was only for 0.1.0. |
| C32 | A removed replica's keys | [The proofs' key is replaced unasked](../bugs/recovery/S7-a-removed-anchor.md), and that advice is gone. The certificate is known issue S5a. |
| C33 | What `erase` cannot reach | No node can reach a backup or a removed disk. A stopped relay erases when it returns. Known issues B10 and K23. |
| C34 | Keys in containers | As B20. |
| C35 | A dead standby, and lag with no commit | A relay has no record in the log, so dead and retired are alike. `TidelineReplicaDown` fires for it. A group with no commit may mean not to read that partition, so the page and `groups` only point it out. |

## The rest of the check

A script followed every link and anchor, and looked for each documented flag in its command's help, and each quoted name in the code. A running cluster's metrics and Kafka versions were compared with their pages.
Defaults, limits, timers, format versions and tags were read against the code's constants. Limits that the code computes were mostly not checked, nor were the stock clients' settings.

That found two dead links in the journal, a tag that is still read and was not listed (171), HTTP's longest `timeout`, and that a process needs up to 5,400 spare files, not 5,000.
The changelog lacked about twenty breaks, which were only in the fixes' entries. A stop can now take 7 s, which is [a known issue](promises-that-were-narrowed-in-passing.md).

**A wrong guess.** B16 looked like a real failure of handovers, and did not show.
