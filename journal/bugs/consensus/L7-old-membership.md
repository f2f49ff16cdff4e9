# L7: disks that hold an old membership fork the log

**How it showed.** After a power cut, rolled-back and removed machines booted before the newer ones. They were all the voters of an
old membership, won an election "by all", and gave an acknowledged index to another entry, under `strict_recovery` too.

**The cause.** A replica believed its own disk unless a peer had seen it further along, and an old disk does not know the peers that joined
later. A replica that was told of its removal recorded nothing. No rule of elections can help: to those machines it is an ordinary power cut.

**The fix.** Each replica keeps an [anchor](../../../docs/recovery.md#the-anchor) off its data disk: its latest acknowledgement, and whether it
has been removed. The verdict is pure (`store/anchor.go`), and `host/anchor` only keeps the file.

- It names an acknowledged frame, and not the replica's term. A term that nobody else heard of could accuse a rebuilt disk.
- The frame's term is compared too. An image may hold a longer tail, which the leader of the same term then cut off.
- The manifest names its anchor by a random ID. A plain flag would not do: the anchor that replaces a missing one knows nothing, and
  would speak for an old disk at the next start.
- The verdict "missing" is not saved, but reached anew at each start. So putting the file back undoes it, and so does `tideline vouch`.
- The default place is on another device if one can be found. The usual data directory is a folder on a volume, so a file beside it would be in the same snapshot.
- `found` does not reset an anchor of the same cluster. A replica that is founded again is then behind it, and is rebuilt.
- A replica that cannot save its anchor stops, as it does when its disk fails. A hung or full device holds back its log.

**The tests.** The scenarios `old-machines-boot-first`, `old-machines-of-a-smaller-cluster`, `old-machines-of-a-cluster-that-shrank`, `removed-replica-boots-again` and
`anchor-goes-missing`; drawn seeds open with such stories too. `test/anchor_test.go` has real processes. The planted bugs `anchor-ignored`,
`missing-anchor-forgiven` and `anchor-stands-still` take the fix out.

**The cost.** A 12 KiB file, with up to 200 small writes and 20 syncs a second under load. No append waits for them, though on a shared device they
take some of its time. One more field in the manifest and in `Status`. A lost anchor now counts as a lost disk, so three of them stop the cluster until the operator
vouches. A directory from an earlier release is taken on trust once.

**What is left.** Machines that are rolled back with their anchors: see the README. The refusal of risky growth stays for their sake.

**Review.** An independent review found three rollbacks that passed unnoticed outside the README's exception, and two ways to stop a cluster by
ordinary work. All are fixed: see [anchor-review.md](../../reviews/anchor-review.md).
