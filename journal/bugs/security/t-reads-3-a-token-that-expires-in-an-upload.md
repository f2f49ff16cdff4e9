# t-reads-3: a token that expired during an upload was blamed on the replicas

2027-01-09. Fixed. Found by an independent test of tokens, at 4e4c1647.

**How it showed.** An HTTP append whose token expired while its body was on its way got 503, "no replica has answered", six times in six. Nothing was saved, but a client that renews its token only at a 401 had to try once more.

**Cause.** The token is checked with the headers. The session that then carries the call ends at once, which looks like a silent replica.

**Fix.** The door looks at the expiry again before it begins a call. A changed account still gets 503, since the same password may well work at the next try. So may a token that expires in the middle of the call.

**Test.** `TestATokenThatExpiresDuringAnUploadIsNamedAsTheCause`.
