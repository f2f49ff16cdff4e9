# t-untried-2: a good token was refused by keys that were fetched before it came

2027-01-09. Found by an independent test of tokens, at 8cebabb8. **Fixed.**

**How it showed.** The issuer published a new key while a node's fetch was on its way. A token with that key then got a final 401, five times in five. Three seconds later it was accepted.

**Cause.** A login with an unknown key waited for the next fetch to end, though that one may have begun before the key existed.

**Fix.** It waits for the first fetch that begins after it came (`security/issuer.go`). All three doors use that check.

**Cost.** Such a login can wait for one more fetch, and the second between fetches.

**Test.** `TestAFetchThatBeganBeforeATokenCameDoesNotJudgeIt` fails without it.
