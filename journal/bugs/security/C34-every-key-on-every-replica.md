# C34: the containers' set-ups gave each replica too many secrets

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says to keep `ca.key` and `admin.password` off the replicas, yet the compose file mounted them in each. The chart gave each pod every key, so to revoke one was not enough.

**Cause.** Both mounted one directory for all replicas.

**Fix.** Both mount single files: a replica's own three, `ca.crt` and `users.toml`. The chart picks them by `subPathExpr`.

| other options for the chart | why not |
| --- | --- |
| a StatefulSet and a Secret for each replica | An upgrade would restart all at once. The pods' names change too, and with them their addresses and volumes. |
| one `subPathExpr` of a directory | The kubelet deletes the old directory when the Secret changes, which would empty a running pod's. |
| an init container that copies | The image has no `cp`, and that container would see every key. |

**Test.** `deploy/check` reads the mounts from what Compose and Helm render, and fails on each old file. No Docker or Kubernetes was at hand. The rendered mounts were made by hand
in mount namespaces instead, and three real replicas were founded and took an append with only those files.

**Cost.** A mount of one file does not follow its replacement, so a new certificate needs a rolling restart. To change `replicas` restarts the pods one at a time.

**Limit.** The kubelet still fetches the whole Secret, so root on a pod's host has every replica's key. The manual says so.
