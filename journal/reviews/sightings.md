# What was seen of the known issues

2027-01-08. The runs and counts behind [the known issues](../../README.md#known-issues). Most are of earlier code.

- S6: One user who draws on all its quotas at once can make another's append wait over a second: up to 2.5 s, with elections, when five replicas and the attacker shared four cores, and just under 1 s on 32. [Most of that is a wait for a processor](../bugs/security/S6-quotas-add-up.md#where-the-wait-goes). On a machine that was short of processors already, a flood pushed another user's writes past their timeouts of 0.5 and 1 s, so that [none succeeded for 5.8 and 12.5 s](../bugs/security/S6-quotas-add-up.md#a-flood-on-a-starved-machine). Nothing is lost. Lower the quotas of users that you do not trust, and allow longer for each try. The test runs only with `TIDELINE_ATTACK=1`.
- H7: When the load fills every node's link, a writer [can still pause for over 5 s](../bugs/overload/H7-full-links.md#what-is-left), above all behind a large append of its own, and there can be an election. An audit of `ae7ce19` saw 7.7 s, and other runs of that commit up to 20 s. After the fixes that followed, two runs of seven had pauses of 5.2 to 7.0 s. Audits at `ad79748`, `e42393b` and `85e3124`, after those for H27, saw 3.5, 2.3 and 3.5 s and no election, and those of `5eae501` and `777ed57` saw 3.8 and 4.0 s, but those are five runs. Nothing is lost. Lower the load. The test runs only as root, with `TIDELINE_OUTAGES=1`.
- H31: Between sites 120 ms or more apart, if [both broken replicas lead in turn and a new client reaches only a gateway](../bugs/consensus/H31-two-outsiders-and-a-gateway.md), appends can take up to 6.5 s to resume. At 150 ms, 79 of 300 simulated runs that aim at it took over 5 s. Nothing is lost. Stop such a replica.
- H7: When every disk takes 1.2 s for a sync, an election [can take over 15 s](../bugs/overload/H7-elections-on-very-slow-disks.md): in 18 of 100 simulated runs. Nothing is lost. Mend the disks.
- H7: On links so slow that one append takes seconds to cross, its retries can hold up another client's append for over 5 s: in 1 of 1,500 simulated runs that aim at it. Nothing is lost. Send smaller appends.
- H7: While the backlogs of an outage fill the nodes' queues, a light writer can [wait its turn](../decisions/writes/heaviest-first.md) for over 3 s. Seen only in the simulator, with tiny limits: in 1 of 400 runs that aim at it. Nothing is lost. Lower the load.
- H7: Between sites 150 ms apart, with two hosts silent after a power cut or a partition, a Kafka writer can pause for 5 to 7 s: [its client spends 0.6 s on each call to one of them](../bugs/overload/H7-distant-doors.md). An audit at `ad79748` saw three such pauses, of up to 6.3 s, those at `e42393b` and `85e3124` none, and that of `5eae501` one of 5.6 s, which was not traced. In that of `777ed57` the longest was 4.8 s. An HTTP writer once paused for 12 s on a crowded machine. A likely cause is fixed, and the longest since is 4.3 s. Three elections in a row, which paused one for 5.2 s, [are not explained](../bugs/overload/H7-what-is-left.md). Nothing is lost. The test runs only as root, with `TIDELINE_OUTAGES=1`.
- H7: Between sites 150 ms apart, if both broken replicas win an election in turn, appends can take just over 5 s to resume: in 1 of 1,000 simulated runs that aim at it, and 2 of 300 if every link was slow just before. Nothing is lost. Stop such a replica.
- H49: If a leader's links flap while another replica has just restarted, [an append can wait over 3 s](../bugs/consensus/H49-a-flapping-leader-with-the-best-log.md) after appends had resumed: in 6 of 150 simulated runs that aim at it. Nothing is lost. Stop such a replica.
- H47: While followers must have nearly every frame repaired, [an append can wait over 3 s](../bugs/consensus/H47-small-frames-that-always-need-repair.md#what-is-left). Seen only in the simulator, with forged bundles, no cache for them and a window of three frames: in 1 of 71 runs that aim at it. Nothing is lost.
- H7: A client can keep to a proxy whose clock runs at a tenth of the speed, so that an append takes over 3 s. It can take as long if a leader with such a clock gives up its term and wins the next. Nothing is lost. Stop such a node.
- H7: A leader that is starved of its processor can take over 2 s to replace: 3.4 s in the model, with a quarter of it left. Appends are slower meanwhile. Hand over to another.
- H7: When the leader's link drops to 8 Mbit/s, some appends wait about 2 s. On a crowded machine they can wait just over 3 s, as 139 did in an audit of `ae7ce19`. None did at `ad79748`, `85e3124` or `777ed57`. [One of the causes is fixed](../bugs/overload/H7-back-to-the-slow-leader.md). A leader whose link still carries half of the load is kept, and in the simulator appends then wait over 2.5 s. Nothing is lost. Hand over to another. The first test runs only as root, with `TIDELINE_OUTAGES=1`.
- H7: A reader that has fallen out of the caches can stay behind while the disks are overloaded. What it reads is still a prefix of the log. Lower the load, or use faster disks. The test runs only with `TIDELINE_OUTAGES=1`.
- H7: If a leader that shuts down takes over 250 ms to hand over, some clients of other nodes change nodes for no reason: in 2 of 200 simulated runs. Nothing is lost, and there is nothing to do.

**More faults are likely in `force-restart` and `restore`.** Fresh [random stories](../decisions/archive/rescue-stories.md) of disasters have found one in about 2,000, most of them after a fork.
The last 10,000 found one, [L61](../bugs/archive/L61-doubted-frames-beside-the-archives.md), which the command now refuses. Independent independent tests have since found six more by hand, such as [L63](../bugs/archive/L63-a-state-ahead-of-the-archive.md) and [L64](../bugs/archive/L64-a-restore-from-an-ancestors-id.md).
Those are fixed, but for what is listed here. Keep the old disks, and a copy of the archive, until you have checked what was kept.

These were seen, are not explained, and have no test that is expected to fail. They delayed something, and lost nothing:

- Go writers paused for 6.7 s after a power cut on a very crowded machine, and Kafka writers for over 5 s after a partition and after a power cut ([the audit](audit-passes.md)).
  At `1d577da`, with a load average over 200, a Kafka writer paused for 5.9 s when two replicas returned far behind and two others were killed.
  At `e42393b`, with over three clusters on six cores, writers paused for up to 7.3 s in four rounds, and one call outlasted its timeout by 2 s. Each round held when it had those cores to itself.
  On a starved machine an append has waited 24 s behind its own client's backlog. Later fixes may have cured these, and that has not been shown.
- In the simulator, on slow links, a leader that lost its acknowledgements took over 5 s to replace in 2 of 30 runs. One whose disk was filled was not replaced in 8 s, though it may still have had reserved room.
- `test/cost` failed once on a loaded machine, and that has not been repeated. [A request at 97% of its budget is fixed](../bugs/removal/S9-a-topic-deleted-many-times.md), and a seed of its short search now always gives the same cases. `CreateTopics` takes 97% too.
- `TestClientPython` failed once on a very crowded machine, and its output was lost. It then passed 147 times under such load. librdkafka's [own timers](../bugs/kafka/H8b-default-clients.md#the-tail-of-the-tests) can take 4 s of the 5 allowed.
- On a starved machine an 8 MiB append over HTTP, without an ID, can end as unknown with no election. That failed `TestHTTPRefusesBadRequestsBeforeTheLog` in [3 of 132 such runs](../decisions/testing/fault-tests-in-a-row.md#two-http-tests-on-a-crowded-machine) under the race detector, one of them at `e42393b`.
- `TestReplaceEveryMember` once failed, and [has passed over 70 times since](../decisions/testing/fault-tests-in-a-row.md). `TestClientKafkaJS` [fails on a starved machine](../bugs/kafka/H8b-default-clients.md#the-tail-of-the-tests), and so can the tests of Java and of Kafka's tools.
- The kafkajs tests of lost answers once all failed within seconds, and their output was not kept. They then [passed 24 times each](changed-tests.md#the-tests-of-kafkajss-lost-answers).

## 2027-01-10: sarama beside a deaf door

`TestSarama` failed once in a whole check at 44d88618, under the race detector, while other clusters shared its cores: 4.86 s after the leader's door went deaf, where it allows 4.7.
In 124 further runs, up to ten at a time on a busy machine, the longest such pause was 4.15 s. I guess that the load stretched its usual worst of 3.7 s. That was not traced, and nothing was changed.

## 2027-01-10: leads from the last independent tests

None of these has a test or a fix.

- **mark-1.** A running cluster's archive lost its marker. `mark-archive` said that the replicas need no restart, but archiving stayed stalled. `status` named the cure. One run. [Since fixed](../bugs/archive/mark-1-a-new-marker-for-an-old-archive.md).
- **abort-1.** The coordinator was killed while librdkafka 2.16's AddPartitionsToTxn was on its way, and its abort then got a fatal `INVALID_TXN_STATE`. Traced once, and seen more often, never without a fault. No record was wrong. Apache Kafka may do the same, and was not tried.
- A franz-go transaction took 7.9 s beside an orderly stop, and a new plain producer 5.5 s, both on a busy machine. Neither was traced.
- Three reads by a prefix, of cursors beyond 0, got a needless "gone" under `delete_old`, among some 29,000 reads. [A cause was found and fixed](../decisions/reads/an-inquiry-before-gone.md), though those runs were not repeated.
- Offsets of an idle group had not left memory after six minutes, so reading them back from the files was not tried on real processes.
- Builds of 8cebabb8 and of later commits both call their protocol 9, and cannot form one cluster. Neither was released.
- `TestSurvivorFarBehind` failed one of two runs under the race detector, at a load of 140: an append by a retired ID ended as unknown, where it wants a refusal. It passed ten of ten without the detector. Not traced.
- An erasure from offset 0 also trims, so a Kafka consumer that is still there gets `OFFSET_OUT_OF_RANGE`. One that resets to the latest offset would then pass live records. That was not run, and docs/topics.md does not say so.

## 2027-01-10: abort-1 is librdkafka's

Up to 2.16 it sends EndTxn for a transaction whose AddPartitionsToTxn never succeeded. Its changelog for 2.17 has the fix, which completes that request first. That was read, and 2.17 was not run.

The door could call such an abort a success. But after a commit it cannot tell that abort from one that follows a commit whose answer was lost, which librdkafka's source allows. It would then call a committed transaction aborted. So nothing was changed.
