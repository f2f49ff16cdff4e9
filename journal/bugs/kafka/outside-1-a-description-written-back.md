# A topic's description, written back, deleted its records

2027-01-09. Found at 59dc9c7f by an independent test of the Kafka door (outside-1, with outside-6).

**How it showed.** Under `delete_old` with `retain_hours = 48`, a topic was described with `retention.ms=0`. AlterConfigs replaces every setting, so a tool reads all, changes one, and writes all back.
Within 15 s all 100 records were gone. And under `archive_retain_mb` a topic was described with -1, for ever, after its records had been given up.

**Cause.** [An earlier fix](12-kafka-retention.md) used 0 for "no time is guaranteed". As a setting, 0 means "delete at once". It also asked the node's own config, which knows nothing of the archive's terms, nor on a relay of the voters'.
`max.message.bytes` had the same fault: it was described as 1 MiB while 8 were allowed, so writing it back refused batches that had been taken.

| what to describe | verdict |
| --- | --- |
| `retain_hours` and `retain_mb`, as the report proposed | Still a loss. The cluster gives up only what is beyond *both*, and a topic what is beyond *either*. A quiet log would lose at 48 hours what it would have kept for years. |
| Those, and ignore a write of the described value | A user who must have records gone after 48 hours would be ignored in silence. |
| No value, or no line | True, but tools parse it as a number, and a null cannot be written back. |
| **-2, which unsets** | It parses, claims neither a time nor for ever, and changes nothing in any cluster. Kafka's `local.retention.ms` defers to a wider limit by the same number. |

**Fix.** That. The catalog says whether the log has any replica's consent to deletion or terms for the archive, so every node describes alike. I thought that enough, but a new log lacks both for a moment, so the node's own config still counts too. The default of `max.message.bytes` is the true 8,388,608, and setting it adds no bound.
Go, HTTP and the command line show only a topic's own settings, and had no such fault.

**Tests.** `TestTopicsReportTheRetentionThatTheyGet` required the 0. It now requires -2 under both kinds of retention, writes the description back, and copies it to a new topic. `TestDefaultsThatAreWrittenBackChangeNothing` covers every key. `TestARefusalNamesTheSetting` now tries -3 in place of -2.

**Cost.** One flag in the catalog. Apache Kafka refuses `retention.ms=-2`, if a tool copies defaults there. A topic that asks for exactly 8 MiB is no longer refused, though a record still has at most 1 MiB.

**Left as it is.** In a cluster that keeps everything, the -1 that is written back becomes the topic's own promise. It then holds up a `delete_old` that is turned on later, which errs toward keeping.
