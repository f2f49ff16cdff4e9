# W11: edits of what only the archive knows

**How it showed.** A segment that a6f969f had archived was edited with its CRCs kept, long after the upgrade, and was served.

**Cause.** A segment was hashed only as it was uploaded.

**Fix.** The replicas take turns to hash those segments, oldest first, and the log records each hash (`upkeep/rehash.go`). A replica that has the
segment hashes its own copy, and replaces an object that differs. Otherwise it hashes the object, once every frame has passed its checks. An object that
is damaged five times running is passed over with a warning, so that it holds up no other, and stays readable if it is put back from a backup.

**Tests.** `TestSegmentsThatWereArchivedWithoutHashesAreGivenThem`, `TestAnOldSegmentIsHashedFromAReplicasOwnCopy` and
`TestAnOldSegmentIsComparedWithAReplicasCopyBeforeThatIsDropped`. Each fails without the fix.

**Cost.** After an upgrade the old archive is read twice over, one segment at a time, with a commit for each. A new command (35) and body, so messages 7,
state 4 and data directory 4. The state grows by a second tree of under 12 KB, and by 70 bytes for each exception.

**Review.** An independent review found two edits that were still served, though a replica had the true segment after the upgrade.

| the edit | fix | test, which failed before |
| --- | --- | --- |
| After the segment was dropped, and before its turn. | No replica drops a whole segment that awaits a hash. It hashes its copy out of turn, and the log keeps that as an exception until the tree gets there. | `TestAnOldSegmentIsNotDroppedBeforeItHasAHash` |
| The turn fell to a replica that had dropped the segment, while another still had it. | It first orders the others to upload theirs, and hashes the object only once all in touch have said that they have none. | `TestAnOldSegmentIsHashedFromAnotherReplicasCopy` |

The first costs a commit and another read before each such drop, and 70 bytes of state until the segment's turn. To hold the drop until that turn could have filled the disks for good, since
every hash takes a frame of their reserve. The second costs a round trip for each segment, and a replica that is in touch but far behind delays the hashing. Clusters of a6f969f and 373dcb2 were killed under load and upgraded, with
appends and a crash during the hashing. Edits of four old segments were then refused. Both old programs refused the directories, and changed no file.

## A consistent rewrite, with every disk lost

**How it showed.** A forger ran a cluster of his own under the same ID, and put its archive in place of the real one. `restore` kept his log, and found nothing wrong.
`force-restart` did the same with whatever lay beyond the survivors' own log.

**Cause.** The hashes form a chain whose last links were only in the archive.

**Fix.** With security, a replica signs each segment and state that it uploads, with its TLS key. The signature carries the certificate, so the operator needs only `ca.crt`, and
there is no new secret. A replay already knows which objects no later frame vouches for: the last few segments, and perhaps the state that it started from. Each of those must be
signed, or be the same as a survivor's copy (`rescue/signatures.go`). Otherwise no seed is written.

| the threat | what meets it |
| --- | --- |
| The signatures are stripped. | Whether they are required follows from the operator's config, and from nothing in the archive. `--despite-damage` does not waive them. |
| The archive is of an earlier release, or older than security. | `--trust-unsigned` restores it as before. A few signed segments later the chain covers it. |
| A certificate was renewed, or has expired. | The signature has its own, which is judged as of its first or last valid day. |
| The authority was replaced. | The operator adds the former one to the file, for as long as the newest segments are from its time. |
| A relay, or another cluster under the same authority, signs. | The certificate must name a replica of the cluster that the object is filed under, or of a successor. |
| Another cluster's true archive is passed off as a forebear's. | Forebears count only if a survivor, or a state that this cluster signed, names them. |
| A TLS client gets a replica to sign for it. | A statement begins with more fixed bytes than a handshake lets the client choose. |

**Tests.** `TestRestoreNoticesAnArchiveThatWasRewrittenConsistently` and the others in `rescue/signatures_test.go` and `security/signature_test.go`. On real processes,
`TestARestoreKeepsUnsignedObjectsOnlyOnTheOperatorsWord`.

**Cost.** With security, one more object of about 1 KB for each segment and state, which is written and read back. Earlier releases ignore it. A flag, which a secure cluster of an
earlier release now needs for its restore. The log, the state and the messages are unchanged.

**Review.** An independent review found six faults. Each has a test, in `rescue/signers_test.go` or `security/signature_test.go`, that failed before its fix.

| the fault | the fix |
| --- | --- |
| A rehearsal with security archived nothing if its seed had a sealed segment to upload. Its signature belonged in the live cluster's folder, where it may not write. | It signs nothing there. |
| A restore refused what a successor had uploaded for its forebear, if the successor was lost before it sealed a segment. | A certificate that names the cluster as a forebear counts. |
| A restore refused a true state, if its replica had begun to upload a later one of the same name, and had replaced only the signature. | A signature's name has a part of the hash. An upload that keeps failing leaves 1 KB behind for each version of its state. |
| A restore refused everything once the authority had expired, if that came before the end of the signer's certificate. | The chain's first valid day counts too. |
| A dead cluster's key could sign for every successor. | It counts only for objects in its own folder and earlier ones. |
| The newest segments could be deleted unnoticed, even if their block lists stayed. | A list that is further ahead than any upload can be is `DAMAGE`, with or without security. |

## What no check can tell

**An edit from before the hash.** In run A a client appends X, and an editor later makes it Y in the archive, with the same CRC-32C. In run B the client appends Y. a6f969f kept
only CRCs of an entry, so once the replicas have dropped the segment, every byte on every disk and in the archive is the same in both runs. B must serve Y, so A does.
The same holds for an edit between the upgrade and the segment's turn, if the segment was dropped before the upgrade.
This assumes that no copy is in reach. A replica that is out of touch at the segment's turn is not waited for, and one with only a part of the segment is not asked for that.
`TestAnEditFromBeforeASegmentHadAHashIsNotServed` shows it, and is expected to fail.

**The newest segments are deleted.** In run A the cluster archives segments up to 20 and loses its disks, and an editor puts the archive back as it was at 10. In run B the archive
took no more after 10, and the cluster went on to 20. Every object and signature is the same in both, and so is any anchor or witness that survives. B must restore 10 segments, so A does.
What is kept is a true prefix, and the command prints where it ends. `TestRestoreNoticesThatTheNewestSegmentsWereDeleted` is expected to fail.

**What was never signed is rewritten.** In run A the cluster writes log L, loses its disks, and a forger replaces the archive with that of his own cluster, which
has the same ID and wrote log M. In run B the real cluster wrote M. `restore` is given the archive and the config, and they are the same in both runs. B must restore M, so A does.
Only a secret that the forger lacks breaks that likeness, and it must have been used before the loss. An earlier release used none. A cluster without security has none that outlives its machines, and to give it one
is to turn security on. An anchor or a witness holds terms and positions, which the forger can keep, and no hash of any content.
`TestRestoreNoticesAnUnsignedArchiveThatWasRewrittenConsistently` is expected to fail.

The same two runs show that the thief of a replica's key can forge an archive for as long as its authority is trusted. And if an editor destroys a segment together with its page of hashes,
the command reports that the older hashes are lost. `--despite-damage` then takes those segments on their CRCs, as it says.

## Two of the three, narrowed

An independent review found that two of those proofs assume too much.

**Deleted segments.** The proof has an editor who winds everything back. An accident, such as a lifecycle rule or a partial copy, leaves the anchors. So each anchor has the state's `Archived`, and a rescue that keeps less reports `DAMAGE`
(`rescue/anchors.go`). It cannot check a copy's signature, whose key died with the machine, and need not: a forged number only asks for `--despite-damage`. A copy lags by up to a second, so a segment of that last second can go unnoticed.
An editor who winds the anchors back too remains.

**No security.** "It has no secret that outlives its machines" was wrong: its config does. Three places for a key were weighed, and the last was built.

| the key | why not, or why |
| --- | --- |
| Drawn by the first leader, with its fingerprint in the config. | The config is written before that. Someone must copy the fingerprint into it, and whoever forgets is not protected. |
| A line in the config, as the cluster's ID is. | Every config that was written by hand would be refused until it had one. |
| A file beside the config, drawn by `found`. | No step is added. Without security the replicas are on one machine unless told otherwise, and so usually share the file. |

It is an HMAC, since whoever verifies has the file anyway. A restore with no key refuses, where it used to print a warning. The cost is one small object for each upload, as with security. A replica that can neither read nor
write the file warns and signs nothing, since to archive nothing would be worse.

`TestRestoreNoticesThatTheNewestSegmentsWereDeleted` now passes, with one segment deleted where it had four. `TestRestoreNoticesARewrittenArchiveWithoutSecurity` replaces the other expected failure.
`TestARestoreWithoutSecurityChecksSignaturesAndAnchors` has both on real processes.
The edit from before a hash is a limit in docs/guarantees.md, and its test is now `TestAnEditFromBeforeASegmentHadAHashIsServed`.
