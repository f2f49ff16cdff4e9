# Packages, an image, and restarts

2027-01-08

**The problem.** A trial as a new user found nothing to install: no version, package, image or chart, and `go install` failed on the module's path.

## The tools

| option | verdict |
| --- | --- |
| GoReleaser | One file would give archives and packages, but it wants a git tag and a remote, and its images need a daemon or a registry. Not built. |
| ko, or crane | Both start from a base image in a registry. The program is static and needs no base. Not built. |
| **tar, nfpm and umoci** | Chosen. A script of 40 lines, and none needs a daemon or a network beyond Go's modules. |

The version is a file that the program embeds, and not a tag, so that a build from an archive of the source has the same number as one from a checkout.

An empty image has no certificate authorities, so an S3 archive would fail in it. Copying the builder's bundle would ship whatever private authorities that machine trusts.
`x509roots/fallback` is used only where the system has none.

## Where the memory mark goes in a container

The first plan was a host directory for each replica under `/run/tideline`. Docker and the kubelet both create a missing one as root, the image has no `chown`, and
the replica would fall back to the container's own `/dev/shm`, so that every restart counted as a reboot. The host's `/dev/shm` is a tmpfs that anyone may write, and marks
were already made for such a place: they are private files with random names, and a start sweeps only those from its own mount namespace.

## Founding under Helm

| option | verdict |
| --- | --- |
| An init container that founds if the volume is empty | A lost disk would be founded again, and vote as if it had forgotten nothing. Never. |
| `pre-install` hooks that make the volumes and found them | Helm deletes a hook's old resource before it creates it again, so a second install would delete the data. |
| A Job for each replica | Finished pods do not count for anti-affinity, so local volumes could all land on one node. |
| **An init container under `found=true`, which an upgrade refuses** | Chosen. A pod that is made again meanwhile fails at `found`, which is loud and loses nothing. |

None of this has run on Kubernetes or Docker.

## `tideline restart`

The replicas have no way to start a process, and should not get one. So the command runs the operator's own, and supplies the judgement. "It answers and is proven" is not enough
to go on: a supervisor may return before the old process has gone, and that one passes. `Status` therefore has a number that changes with each run. It is half of the boot nonce, so a client learns no nonce.

"Caught up" cannot mean equal to the leader under load. It means having what the leader had at the previous look, 100 ms before.

## A cluster inside a test

The only obstacle was the Kafka watchdog, which starts `/proc/self/exe` again. In a user's test binary that would run the tests. In-process replicas do without it.
