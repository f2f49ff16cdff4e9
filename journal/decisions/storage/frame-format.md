# The frame format, version 2

2027-01-08

Part 1 is built. Part 2 is the design that the header leaves room for. Rows were then built in a simpler form, and sections were not: [rows-and-orders](../writes/rows-and-orders.md) says why.

# 1. The header and the link

**The problem.** A frame was identified by its CRC, and linked to the one before by 16 bits of that ([W21](../../bugs/archive/W21-two-logs-joined-into-one.md)).
A leader that is reverted with its memory seals two frames under one mark, and only digests tell them apart. Nothing read the link.
And the CRC covered every byte. So the leader had to read each payload in its one turn, and no payload could ever be erased without changing the frame's identity.

## What each hash costs

Nanoseconds for warm data, as the median of three runs on one core of a shared Xeon VM with SHA and AVX-512 instructions. Each is a `testing.B` loop
around one call, of the standard library, `zeebo/xxh3` 1.1.0 or `zeebo/blake3` 0.2.4.

| | 128 B | 1 KiB | 16 KiB | 256 KiB | against accidents | against chosen bytes |
| --- | --- | --- | --- | --- | --- | --- |
| a copy | 8 | 26 | 162 | 8,760 | | |
| CRC-32C | 27 | 76 | 985 | 16,500 | 32 bits | none |
| XXH3-128, seeded | 26 | 101 | 474 | 6,980 | 128 bits | none claimed |
| GMAC | 74 | 214 | 2,280 | 38,500 | 128 bits | while its key is secret |
| BLAKE3 | 226 | 1,690 | 9,400 | 134,000 | 128 bits or more | yes |
| SHA-256 | 239 | 1,010 | 15,100 | 228,000 | 128 bits or more | yes |

The serial stage is to have 500 ns for an append of 1 KB, for all of its work.

| option | verdict |
| --- | --- |
| SHA-256 or BLAKE3 of the whole frame | 520 to 890 ns an append. Either is more than the whole budget. |
| A strong chain over the header and the old CRC | Free, but two frames that differ only in their entries collide once in 2^32, and the chain then carries that on. It is 128 bits in name only. |
| GMAC | Over twice the CRC's cost, and a restore would need a secret that the archive must not hold. |
| XXH3 of the whole frame, beside the CRC | 40% more hashing, and the identity still depends on every byte. |
| **XXH3 of the commands in place of the CRC, and SHA-256 of the header** | Chosen. |

The wrong guess was that 128 bits must cost more than 32, so that the chain over the CRC would win. XXH3 takes under half the CRC's time.
`go test -bench Frame ./internal/core/wire` gave these, in µs, as the median of five runs in turn:

| appends of 1 KB in a frame | sealing, before | after | parsing, before | after |
| --- | --- | --- | --- | --- |
| 1 | 0.88 | 1.23 | 0.10 | 0.33 |
| 16 | 10.0 | 9.4 | 1.07 | 0.79 |
| 256 | 134 | 126 | 17.3 | 8.5 |

So each frame costs the turn about 0.3 µs more, and each KB about 0.035 less. They meet at some eight appends, and a busy leader's frames have far more.
The gains in sealing are within the runs' spread, since allocation takes most of that time.

## The header

It has 128 bytes: [docs/formats.md](../../../docs/formats.md#frames) draws it. The first 72 are as in version 1, so one set of accessors reads both.

- The *commands' digest* is XXH3-128, seeded with the first eight bytes of the link.
- The *digest* is the first 16 bytes of the SHA-256 of bytes 4 to 112. It is stored, since Raft asks for it with every `Replicate` and `Ack`.
- The *link* is the previous frame's digest.
- The *CRC* covers the header alone. It tells damage from an unknown version, and serves where only four bytes fit.

So headers alone prove a chain, and a frame's identity outlives any of its other bytes.

**Accident and attack.** By accident, two frames share a digest once in about 2^128 times. XXH3 is no defence against a client that chooses its bytes
and learns the seed. To gain anything, it would have to get one of two colliding appends into a frame, have the leader's machine reverted with its memory,
and get the other into a frame with the same header, to the millisecond. The CRC allowed the same. Part 2 closes it, since all that a client chooses is then under SHA-256.
The link is no defence against whoever can edit the archive, who can hash as well as we can. The segments' hashes in the log are.

## Who checks it

| | on a link that does not match |
| --- | --- |
| a follower, or a borrower | treats it as two frames under one mark, and takes nothing |
| a relay | stops, as for any fork |
| recovery | ends the log there, so below the floor the disk is Lost |
| a rescue | leaves the frame out and reports it, or refuses a join beneath its starting state |
| the log in memory, and the state | fail an assertion |

A frame of version 1 has its CRC for a digest, since old checkpoints kept no more of it. In a rescue, such a frame in common ties two sources
only if neither lacks a frame between its archived log and that one. Otherwise the join needs `--trust-unchecked`.

**What is left.**

- An index's pointer still has 32 bits of its frame, and a rescue that has lost a frame can tie two sources by that. Fixing it means widening the pointers of the whole log's tree.
- A rescue uses links only to refuse. A link across a destroyed frame also *proves* a join, which would make the flag needless in most damage.
- A first frame that did not link to its checkpoint stopped the replica. That is [fixed](../../bugs/recovery/K50-a-frame-that-does-not-link.md).

## Changed tests

The link now catches what several tests staged as uncatchable. The two tests of W21 lose their marks, and stage real frames of version 1.

| test | change |
| --- | --- |
| `TestDamageJoinsNoTailOfARevertedLeaderToTheCommittedLog` | It asked for a refusal, and a wrong join on the operator's word. Now the tail must be left out and reported, with or without that word. |
| `TestAForcedRestartArchivesUncheckedFramesOnlyOnTheOperatorsWord` | The wrong frames must now be refused too. Its other checks stay. |
| `editKeepingCRCs`, `TestACraftedFrame…` | The editor also renews the digests and the segment's links, or no frame would parse. |
| `TestRestoreNoticesAnEditOfAnySegmentThatItReads` | The segment may instead be dropped as damaged, if its own index block shows the edit. |
| `TestAForcedRestartNeedsSignaturesForTheHashesThatItTakes` | The survivor now contradicts the edit, so its hash must not be taken at all. A second half still needs the signature. |
| `TestAnEditFromBeforeASegmentHadAHashIsNotServed` | It reads a stream, where W11 still shows. |
| `TestReplicasThatWereUpgradedAtDifferentFramesComeToAgree` | The frame that stands for 373dcb2's is converted to version 1. |

Three tests that failed were right, and the code changed:

- A restore blamed a broken link on the later segment, and so kept the edited one, whose recorded hash it no longer reached. It now ends before both.
- Leaving out a frame for its link also dropped the refusal, and the doubt, about the wrong frame before it. Both now stay.
- Story 702261 took a new course, and called an archive edited whose only usable state was from before the hashes were started afresh. It now says that.

# 2. The rest

## Sections

```
| header | section table | commands | section 0 | section 1 | ...
```

`sections` in the header counts the table's entries, and `payload length` is the sum of the sections' lengths. An entry has 40 bytes: a length (4),
a CRC-32C (4) and a SHA-256 (32). In a frame with sections the commands' digest covers the table and the commands, and is the first 16 bytes of their SHA-256.
Such a frame holds no inline `Append`. An `IndexBlock`, which can be large, goes in a frame without sections, or in a section.

**A section never changes after its maker has hashed it,** and means nothing until a command names it. A listener, a proxy or a job makes it.
The leader's turn copies its 40 bytes into the table, and holds the frame as a list of slices for `writev`. So `wire.Frame` must stop being one `[]byte`.

- The SHA-256 is also the name under which a follower finds its copy, as `BundleID` is now. There a collision alone would make replicas differ, so it
  keeps all 32 bytes. A frame is sent by reference by leaving sections out, which replaces `CompactFrame`'s references.
- Whoever takes a section as a copy, or from a relay, computes its SHA-256, off its turn. So does a rescue. Any other read checks the CRC.
- That is 0.9 µs a KiB on some core, which a copied bundle pays today.

## Rows

A bundle has one user's appends, and is two sections: its *rows* and its *payload*. The payload is record batches end to end, with their base offset and leader epoch zero.

```
rows:  | appends (4) | batches (4) | names (4) | extras' length (4) | append rows | batch rows | ends of names (4 each) | names | extras
```

| append row, 32 bytes | | batch row, 32 bytes | |
| --- | --- | --- | --- |
| sequence number | 8 | latest time | 8 |
| digest of the contents | 8 | start in the payload | 4 |
| client, as 1 + an index into the names, or 0 | 4 | length | 4 |
| how many batch rows are its own | 4 | the batch's own CRC | 4 |
| 1 + its start in the extras, or 0 | 4 | records | 4 |
| results to keep | 2 | offsets spanned | 4 |
| kind: plain, to a topic, staged | 2 | stream, as an index into the names | 4 |

*Extras* are what few appends have, as a list of tagged values: conditions, a Kafka producer's mark with its batch's first time, cursors' moves and a transaction.
**Applying a frame reads no payload.** Whatever the state needs from a batch must be in its row or its extras.

Rows name streams and clients through the bundle's own list, so each name is resolved once for a bundle. They do not hold the state's slots, which differ between replicas
and will not exist for a cold row. Slots, request IDs and hints about retries travel beside the bundle, and are not logged.

The leader's decision is one command, `Order{user, rows, payload, from, count, offsets}`. It names the two sections and a range of append rows, and has eight bytes for each of their batches:
its base offset, or all ones if its append was refused or was a retry. Indexes follow from the frame's first. So the turn writes and hashes 8 bytes an append, in about 7 ns.
The ranges let the leader put another command between two appends of one bundle. A bundle is never split over frames.

- **Readers place the batch.** Its first 16 bytes are written as it is sent, from the pointer's offset and the term at its position. The batch's CRC does not cover them.
  A pointer into a section has the digest of the batch as it is stored.
- **Dead bytes.** A refused append stays in its payload, and is charged to its user's share of the disk. A bundle with nothing saved is left out. Nothing may show dead bytes,
  so a read of the whole log sends the live batches of such a frame, and not the frame.

## What the other features add

Each is a command with a new tag, or an extra.

| feature | in the frame |
| --- | --- |
| Cursors | The extra `Move{cursor, generation, from, to}`, which the append's digest covers. An append may then have no batch. |
| Staging | An append of the kind "staged", with the extra `Transaction{producer, epoch, sequence}`. It takes no index, and its offset in `Order` is the forecast. The state keeps each batch row and its address. |
| Publishing | A job reads those batches and makes an ordinary bundle, with the extra `Publish{producer, epoch, batches so far, is last}`. So positions still rise with indexes. `ChangeTxn` records the rest of a transaction's life. |
| Sparse batches | Records and offsets spanned differ only in a pack. The batch keeps Kafka's own offset deltas. `Pointer.Count` becomes the span. |
| Packs | `Pack{stream, rows, payload}` takes no index. Its rows are batch rows, then for each batch its base offset and first index (8 each). `Rebase{stream, previous base, up to}` switches readers to the packs. |
| Removal | `Trim{stream, offset}` and `Erase{stream, offset ranges}` change only the state. Removed ranges are reported from there, and are never marked in a frame. A key is resolved to offsets first, so it is not logged again. |
| Sorted runs | They are files and objects of their own, since a run outlives the segments around it and is replaced by merging. `SetRuns{table, as of, added, replaced}` names each by its length and the hash of its block list, so it is checked and repaired as a segment is. |

## Thinning and erasure

A thinned object keeps each frame's header, table, commands and rows, and of each payload the batches that live, with a map from their old addresses.
All dead bytes go, since a refused retry may be a copy of an erased record. So every digest and link still verifies, and **the state can still be replayed from a thinned segment.**
A payload that has lost bytes no longer matches its SHA-256. Its surviving batches are checked by the CRCs in their rows, and the object by the hash that `Thinned` commits.

Rows keep 64 bytes of each append, and its stream's name, client ID, time, length and two short digests. A short value can be guessed from those.
So below two archived states, where nothing is replayed, a second stage drops the rows and commands too, and gives each live batch the row of a pack and its stream. An erasure is complete only after that stage.
The 128 bytes of each header still prove the chain. Frames with inline appends, of either version, have only this second stage.
