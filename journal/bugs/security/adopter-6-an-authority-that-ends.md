# adopter-6: no warning when the authority ended

2027-01-09

**Found by** an independent test that ran a week of an adopter's routines.

**How it showed.** `certify` used a company's authority that had 40 s left. The metric gave 731 days, and no node warned. Then every new connection failed.

**Cause.** `Keyring.Expiry` looked only at the node's own certificate.

**Fix.** It goes by the verified paths: each ends with its earliest certificate, and the node is trusted until the last path ends. The report's "earliest end in the chain" is not enough, since while an authority is renewed `ca.crt` holds both,
and the old one would go on raising the alarm.

To cut the certificate's life to its authority's in `certify` would not cover certificates that others sign, and would make a renewed authority need new ones.

**Test.** `TestACertificateEndsWithItsAuthority`, in internal/server/security.
