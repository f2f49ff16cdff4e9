# L59: a fork that only a checkpoint's last frame showed

2027-01-05

**How it showed.** In story 1200338. The log had forked within a term. The shorter side's frames since then had no entries, and its survivor held them in doubt beneath a snapshot.
Given survivors of both sides, `force-restart` kept the longer one and reported nothing.

**Cause.** [L50](L50-a-longer-fork-passed-for-a-longer-log.md) compares the frames that a checkpoint's index lists, and an index lists none without entries.

**Fix** (`checkCheckpointAgrees`). The digest of the checkpoint's last frame is compared too, by `found` as well. And a frame in doubt that ends where the starting state does is checked by that digest (`checkDoubt`),
so that a seed does not take a frame for which its own survivor would then refuse it.

**Tests.** That story, `TestACheckpointShowsAForkByItsLastFrame` and `TestAFrameInDoubtIsCheckedByTheCheckpointThatEndsThere`. Each fails without its part.

**Cost.** None. Only frames of one term are compared, and those differ only after a revert.

**Review.** An independent review saw the story and both tests fail with the fix undone, and found no fault by reading. Every release that saved a checkpoint's digest took it from the last frame, and a checkpoint of a6f969f has none and is not compared.
