# outside-7: removing the ACL `All` also removes `Read`

2027-01-09. **Open.** Found by an independent test of outside tools, on real processes.

**How it showed.** A user had `All` of a topic. `Read` was added, and then `All` removed, which is the order that avoids a gap. The user's reads got 403.

**Cause,** from reading. ACLs are a view of four rights, which do not record how they were given. So useradmin/acls.go takes a filter's `ALL` for `ANY`.

**To try.** No fix has been built. Remember which rights were given by themselves.

**Test.** `TestRemovingAllLeavesAReadThatWasGivenByItself`.
