# outside-8: a good signing key is dropped for its certificate

2027-01-09. **Open.** Found by an independent test of outside tools, on real processes.

**How it showed.** The key's `x5c` had a negative serial number. A good token got 401, "not signed with any of the issuer's keys", and nothing logged that a key was left out.

**Cause,** from reading. `fetch` in security/issuer.go drops a key at any error. go-jose parses `x5c`, and Go refuses that number. The certificate is never used.

**To try.** No fix has been built. Remove the `x5*` members before parsing, and log each key that is left out.

**Test.** `TestAKeyIsTakenWhateverItsCertificatesSerialNumber`.
