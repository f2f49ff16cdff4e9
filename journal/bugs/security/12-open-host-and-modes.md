# Open clusters answered to any host name, and files were readable by all

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A request with a foreign `Host` could append and read, as DNS rebinding needs. Segments and archived objects had mode 0644.

**Cause.** Neither was restricted.

**Fix.** Without security the HTTP door answers only to its own names. New files are 0600, or 0640 in the archive.

**Test.** `TestWithoutSecurityAnotherSitesNameIsRefused` and `TestOnlyTheOwnerCanReadTheDirectory`.

**Cost.** A load balancer's name must be listed in `http_hosts`. Existing files keep their modes.

**Review.** The first test passed, and a new archive had those modes.
