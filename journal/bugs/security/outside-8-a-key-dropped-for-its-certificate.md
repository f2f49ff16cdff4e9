# outside-8: a good signing key is dropped for its certificate

2027-01-09. Found by an independent test of outside tools, on real processes.

**How it showed.** The key's `x5c` had a negative serial number. A good token got 401, "not signed with any of the issuer's keys", and nothing logged that a key was left out.

**Cause,** from reading. `fetch` in security/issuer.go drops a key at any error. go-jose parses `x5c`, and Go refuses that number. The certificate is never used.

**Fix.** The `x5*` members are removed before a key is parsed. That covers the other things that go-jose refuses there too: a thumbprint in the wrong base64, or a certificate of another key. Keys of unknown kinds are still left out in silence, as RFC 7517 asks. The log says how many were taken.

**Test.** `TestAKeyIsTakenWhateverItsCertificatesSerialNumber`.
