# trust-1: rights from the ACL `All` outlived its removal

2027-01-09. Fixed. Found by an independent test of [an earlier fix](outside-7-removing-all-removes-read.md), which caused it. No release had it.

**How it showed.** On real processes a user was given `All` of a topic. `tideline user change --admin other` then replaced one of its lists. To remove `All` succeeded and removed nothing, so the user went on reading and appending.

**Cause.** An origin was recorded only if the lists could not tell it at that moment. `tideline user` changes the lists and records nothing, so the two rights that were left looked as if given by themselves.

**Fix** (`useradmin/origins.go`). What `All` gave of a topic is always recorded. A group and the cluster have one right each, so no part of theirs can be taken.

**Test.** The orders with `demote` in `TestRemovingAllLeavesAReadThatWasGivenByItself` fail without it.

**Cost.** Each such topic takes its name and 32 bytes more of the users' 8 MiB. If `tideline user` takes one of those rights and gives it again, it still goes with `All`.

**Limit.** An `All` from the last release is recorded only at that user's next change of ACLs. If a part is taken before then, the rest counts as given by itself.
