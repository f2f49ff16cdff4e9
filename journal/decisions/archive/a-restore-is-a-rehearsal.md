# A restore is a rehearsal unless it names the cluster that it replaces

**Current.** `restore` takes a cluster's place only with `--replace CLUSTER --may-lose-acknowledged-appends`, and for a week its successor's retention spares the old log.

**The problem.** [C2](../../bugs/archive/C2-a-restore-beside-a-live-cluster.md) had been narrowed three times, by dialling the old voters, by checking again at `found`, and by [a pulse](a-pulse-in-the-archive.md).
Each looks for life, and a paused cluster shows none. An independent review pointed out that the fault was in the default: the shortest command, which is the one that somebody types to try a backup, was the destructive one.

| option | verdict |
| --- | --- |
| Wait longer for a sign of life | A pause has no bound, and every true restore would pay. Not built. |
| Refuse the short command | Safe, but then nobody can try a backup without reading about risks. Not built. |
| Ask at the terminal | Scripts would answer yes. Not built. |
| **The short command rehearses** | Chosen. An old script that meant a takeover fails loudly, since a rehearsal turns away clients that do not name it, and the report prints the missing flags. |

`--replace` repeats the config's ID on purpose. A config that was copied from the wrong cluster is then refused.

`force-restart` keeps its flags. Its short form is already refused, it already names the risk, and it needs a stopped directory of the very cluster. A rehearsal by default would be harmful there:
`found` would give the last survivor's directory to a cluster that no client may use.

## The old log stays for a week

A mistaken takeover can be undone by deleting its record, but not if the successor has purged segments that the old replicas had dropped. So for `ForebearWait` a purge leaves the forebears' folders alone, and still clears the cluster's own.

My first plan was to hold every purge. That would have kept an erasure unfinished for a week, and let a full archive stop appends. So the wait yields to those two and to a topic's deletion.
The age comes from the log's milestones, as retention's does, so it needs no new state.

**Cost.** The archive can be larger than its limit for a week, by at most what the old cluster had there.

**Tests.** `TestARestoreReplacesOnlyTheClusterThatItNames`, `TestASuccessorsRetentionSparesItsForebearsLogForATime`.
