# One cheap request could stall or exhaust a replica

Found at a6f969f, and fixed in 351f09f.

**How it showed.** Listings, DeleteGroups, closing many reads, offset commits, JoinGroup, unread fetches, unfinished messages and oversized forwards
each stopped other users, for up to minutes, or deposed leaders.

**Cause.** A request was charged for its bytes and not for its work, and no limit was for one user.

**Fix.** [Each request is charged to its user](../../decisions/security/charging-users.md), users take turns, and [reads and queries have budgets](../../decisions/reads/what-a-read-may-cost.md). A
[second review](../../reviews/second-security-review.md) found more, which was fixed too.

**Test.** `TestEveryKindOfRequestIsChargedToItsUserAlone`, `TestAFloodOfListingsIsSpreadOverTurnsAndDelaysNoShortQuery`,
`TestAGroupIsDeletedOnceHoweverOftenItIsNamed`, `TestClosingReadsLeavesTheRestOfAWaitlist`, `TestACommitToTheLargestGroupCopiesLittle`,
`TestAMemberOffersFewStrategiesAndAGroupFitsInTheLog`, `TestStalledReadersHoldBackOnlyTheirUserAndOnlyUntilTheyAreEnded`,
`TestUnfinishedMessagesHoldUpNoOtherUser` and `TestAWriteTooLargeToPassOnIsRefused`. `TestNoRequestCostsFarMoreThanItsBytes` searches all three doors
for others.

**Cost.** New limits. Their cost in speed was not measured.

**Review.** The first reproducers were refused or harmless: a bystander waited at most 104 ms, and no replica passed 790 MB. The large group had
30,000 offsets, since 200,000 are refused. In test/attack the bystander shares the attacker's process: under `many-commits` on three cores it waited 1
to 3 s, while one in another process waited 61 ms. Several floods at once passed 1.5 GiB, until their sum was bounded ([S6](S6-quotas-add-up.md)).
