# W56: `verify` could not pass in a cluster with a gateway

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** Two independent tests, of the core and of the operator's tools, each found it on real processes. In a sound cluster `tideline verify` exited with 4, since replica 9001 "could not be compared".

**Cause.** It took every relay for a copy of the log, and a gateway keeps none.

**Fix** (`cmd/tideline/verify.go`). It leaves gateways out.

**Test.** `TestVerifyAsksNoGatewayForALog` fails without the fix. The finder's case now exits with 0.

**Cost.** None.
