# An independent test of logins, retention, changes of voters and the disks' outlook

**Current.** No loss, doubled record or stuck client was found. The forecast of a full disk was false during prewarming and filling in, and is fixed.

2027-01-10. Real processes on three shared cores, each cluster in a network namespace of its own. Each figure is from one run.

## Found

| what | outcome |
| --- | --- |
| A new cluster with `prewarm`, and a replica or a relay that filled in, said "disk full in 1s" on a disk with room for all of `retain_mb`. | [Fixed](../bugs/operating/page-1-healthy-until-full.md#room-that-is-taken-once). |
| 122d1224 did not date an idle log, so the time from its last append until the upgrade does not count towards retention. With 40 s of retention and 25 idle seconds, a record went after 71 s. | The changelog now says so. It costs at most one more retention period, once. To credit that time would trust the wall clocks alone. |
| A rolling restart of an idle log lost 12 s of a retention of 20 s. | It is within the documented ten minutes. |
| Behind HAProxy, 1,500 default franz-go producers from one address saved their first records after 25 s at the median and 41 s at worst. Without the limit that took 4.7 and 6.0 s. 200 took under a second, and none failed. | The limit stays, and the file now gives that figure. |
| librdkafka's admin client failed a `CreateAcls` with a transport error, on a connection that was open while `tideline user change` changed another user. | It is the documented cost of [judging late calls by order](../decisions/writes/late-calls-are-judged-by-order.md). |
| A follower that restarts with just over four segments' room calls that not low, though the leader is refusing a user for its share. | Left. The page's verdict goes by the leader's refusals too. |

## Held

- **Tokens of 7 s, for 40 s, with a new right every 3 s,** on three replicas and a relay that served Kafka. sarama (13,839 records), librdkafka (12,225), aiokafka (4,359) and kafkajs (226) had no failed send, and nothing doubled or missing.
  aiokafka does not renew, and connected again at each expiry. The kafkajs consumer joined once and never crashed. All 863 HTTP appends at a relay, a gateway and an edge were saved.
- **A missing right** gets 403 at once at each kind of node, and a wrong password 401, also while the disks are rationed. So a relayed write's "unavailable" stalls nobody: the relay's own door denies first.
- **Logins that queued at a paused node.** A leader, a follower, a relay and an edge were each paused three times for 4 s, while a user was added and a right given. Of 432 requests, each got 200 or 503.
- **122d1224's users.** Stored prefixes, exact names and an old file of users kept their meaning through `user change`, an addition to that file and its import. Old ACLs were listed as created, and to delete `All` left a `Read` beside it.
- **Retention** of 20 s took 21.4 s, and 21.6 s through four handovers. Records of 122d1224 with 30 s went after 33.5 s through a restore, and after 39.6 s through an upgrade and a forced restart. None went early.
- **Voters.** From five, two were removed beside a paused one, and then a dead one, with appends pausing for 0.11 s at most. To remove a sound one beside the dead one was refused.
  With 122d1224's anchors and 23 removals, the last two voters were killed, came back, and had every acknowledged entry. No machine was rolled back in this test.
- **A flood** of about 80,000 appends a second deposed nobody, nor did it at 122d1224. A leader that then ran for a tenth of the time was deposed in 0.8 to 1.4 s.
- **One disk, beyond loopback.** 122d1224's `status` named the replicas, the new program refused them and said what to do, and `one_device = true` started them. The chart, the Compose file and the packages were only read.
- **A tmpfs of 160 MB.** The free room was right to the byte at rest. Another program's file raised the warning within 3 s, and its removal ended it.
- Every file of a cluster was read with a byte order mark and CRLF, and a password in UTF-16. A replica outlasted SIGHUP.

## Not tried

The broker's hang-ups at a fault can leave a produce behind them unanswered. Kafka's answers must leave in order, so that is the same as a broken connection, and was only read.
