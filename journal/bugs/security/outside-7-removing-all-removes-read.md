# outside-7: removing the ACL `All` also removes `Read`

2027-01-09. Fixed. Found by an independent test of outside tools, on real processes.

**How it showed.** A user had `All` of a topic. `Read` was added, and then `All` removed, which is the order that avoids a gap. The user's reads got 403.

**Cause,** from reading. ACLs are a view of four rights, which do not record how they were given. So useradmin/acls.go takes a filter's `ALL` for `ANY`.

**Fix.** A filter's `ALL` matches only the rights that nothing else gave. The lists mostly tell which: a user with every right to a name has `All` of it, and one with fewer was given each.
`User.ACLOrigins` (state version 6) records the exceptions, and [each `All` of a topic](trust-1-all-outlived-its-removal.md). No right is judged by it.

**Rejected, on paper.** A fifth list for `All` would hide rights from `tideline user`, whose `--read` would no longer replace all reading.
To mark only what `All` gave would leave in force an `All` from the last release, when it is removed.

**Cost.** A script that removed `All` to take away a lone `Read` now removes nothing, as in Kafka. A group's right from `tideline user` or the last release counts as `All`, since a group has only one.
To remove `Read` beside `All` still takes reading away, unlike in Kafka: the listing shows `Read`, so its removal must not be without effect.

**Test.** `TestRemovingAllLeavesAReadThatWasGivenByItself`, which was expected to fail, and now has thirteen orders.
