# C34: the containers' set-ups give each replica too many secrets

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says to keep `ca.key` and `admin.password` off the replicas, yet the steps for Compose put them in each. The chart gives each pod every key, so to revoke one is not enough.

**Cause,** from reading. Both share one set of files among all replicas.

**To try.** No fix has been built. Give each replica only its own key and certificate.

**Test.** None yet.
