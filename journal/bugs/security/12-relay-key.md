# A relay's key was an admin's

Found at a6f969f, and fixed in 351f09f.

**How it showed.** With it alone a review removed a voter, retired another user's client ID, was sent the admin's password, and made all five replicas
mark sound data as damaged.

**Cause.** A write that a relay passed on named no user. The live page passed on its caller's password, and a fetch from a wrong position passed for
damage.

**Fix.** A relay [vouches for each user](../../decisions/reads/relay-vouchers.md) who logged in there, and cannot pass on changes of members. The page shows a certificate,
and such a fetch marks nothing.

**Test.** `TestARelayWritesOnlyForThoseWhoLoggedInThere`, `TestARelayPassesOnItsUsersWritesButNoChangeOfMembers`,
`TestTheLivePageShowsEveryNodeAndPassesNoPasswordOn` and `TestARelayCannotMarkDataAsDamaged`.

**Cost.** A new message. A relay still sees the passwords of those who log in there.

**Review.** In the first reproducers both writes were refused, no password was sent, and nothing was marked as damaged.
