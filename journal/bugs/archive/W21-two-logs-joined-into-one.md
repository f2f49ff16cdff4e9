# W21: a forced restart joined two logs into one, or crashed

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md), in about one of ten that had a leader reverted with its memory. `force-restart` went on from the committed frames with the reverted leader's later ones.
Mostly their indexes did not fit, and it panicked. If they did, it kept a log that no leader had written, and said nothing.

**Cause.** A frame names only the mark that it follows. The last frame's digest was compared, but only if the survivor had it whole and before any damage.

**Fix** (`rescue/joining.go`). A survivor adds nothing once any frame of its own differs from the log so far, or from the state that the log goes on from.
If damage hides that and the state refuses a frame, the log is followed again without it, and that is `DAMAGE`.
If a frame in doubt stands in for one that the next survivor has lost, it is listed as `DOUBTED`. A frame without entries is also checked against the entry before it.

**Tests.** The stories that `TestStories` lists under W21.

**Cost.** Each time that another survivor takes over, it reads the frames that were added meanwhile.

## A join takes a consent of its own

If damage has destroyed every frame in which a disk differs, and its later ones fit, it has the same bytes as a sound disk with that damage. Since [L28](L28-two-sides-joined.md) such a join was `DAMAGE`.
But that disk has other damage to report, so its operator adds `--despite-damage` anyway, and the join went through with it. In stories 801769 and 801991 the new cluster then served entries of two logs.

**Fix** (`checkJoins`). Sources that nothing ties are refused with `ErrUntied`. Only `--trust-unchecked` joins them.

So is an archive that has lost a page of hashes. Those were all that tied its older segments to the log, and in story 813731 they started afresh from the other side's.

**Tests.** `TestDamageJoinsNoTailOfARevertedLeaderToTheCommittedLog` was expected to fail, and asked that the tail be dropped. On a sound disk that tail may be acknowledged entries, so it now asks for the refusal. Stories 801991 and 813731.

**Cost.** The refusal comes in place of the report, and the way out of H3 needs the flag. No format changes.

## A link in each frame

2027-01-06

A tie takes a frame in common for proof of the log before it. But a frame named only the mark that it follows, so two sides could seal the same one after different ones: the same commands, index and commit position,
in the same millisecond. The stories' clocks made that common, about once in 2,000. A real leader's clock must go back with it, and be as exact.
If the frames that differ were then destroyed, the reverted leader's disk was, byte for byte, one that a sound leader could have left with that damage.

**Fix** (`linkTo` in `wire/frame.go`). The header had two bytes that were always zero, and that no release reads. The leader now folds the previous frame's CRC into them. The frame's own CRC covers them,
so a difference is passed on from each frame to the next. Nothing reads the link: the comparisons that a rescue already makes now see that the frames differ, and it refuses or leaves the tail out.

**Tests.** `TestAFrameThatBothSidesSealedAlikeJoinsNoTail` and `TestAFrameThatBothSidesSealedAlikeVouchesForNoEarlierOne` were expected to fail, and pass. Both fail if the link is left 0.

**Cost.** No header grows, and no version changes. But CRCs are coded as varints elsewhere, so some messages and index blocks differ by a byte. That changed the course of 3 of the simulator's first 40 seeds.

## What is left

Frames that a leader of e42393b or earlier sealed have no link, and cannot be given one. No rule can refuse such a reverted disk and accept the sound one with the same bytes.
To refuse both is to refuse every join, and then the flag would be given every time, and tell nothing.

A link has 16 bits, so two different frames give the same one once in 65,535 times. That must come on top of all the rest. A longer one needs a new frame format, which e42393b could not read during a rolling upgrade.

`TestAFrameThatIsAlikeEvenInItsLinkJoinsNoTail` stands for both cases, and is expected to fail.

**Review.** An independent review found that the same holds if the committed frame is the one that is destroyed: the leader's own then stands in, as uncertain
(`TestAFrameThatIsAlikeEvenInItsLinkVouchesForNoEarlierOne`, which is expected to fail). With no damage nothing is joined.
The refusal met no ordinary disaster: the real-process tests of rescues, the simulator's disasters, and the audit's rounds `rescue`, `survivors`, `restore`, `signatures`, `twice` and `give-up` pass without the flag.
The stories now require that a cluster which was never damaged or reverted does not need it, unless its report has `DAMAGE` anyway.
That happens if the only survivor was still filling in beneath a snapshot, and the archive has a segment there beyond one that was never uploaded (stories 1300530 and 1400562).

[Version 2 of the frame](../../decisions/storage/frame-format.md) has since closed this.
