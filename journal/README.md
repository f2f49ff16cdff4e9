# The journal

One file for each key decision: the problem, every option with its numbers, and the wrong guesses. Files are not rewritten when the code moves on, so
paths and figures are those of their day. [docs/](../docs) describes the present.

A file whose name starts with a letter and a number is about one bug: **L** a loss, **W** a wrong answer, **S** security, **H** a halt or a pause. Those that start with
`12-` are the findings of an early review. One that starts with words and a number, such as `kafka-1`, is about a bug that an independent test of that part found. **K** is a fault that the project had admitted in passing, **B** a contradiction between documents, and **C** an unsafe default.

| subject | files |
| --- | --- |
| Consensus and leadership | [wasted-elections](wasted-elections.md), [shorter-failovers](shorter-failovers.md), [next-in-line](next-in-line.md), [sightings](sightings.md), [positions-as-indexes](positions-as-indexes.md), [leadership](leadership.md), [leadership-rules-in-full](leadership-rules-in-full.md), [one-measure-of-health](one-measure-of-health.md), [deputies](deputies.md), [handover-warning](handover-warning.md), [a-handover-overtook-an-admission](a-handover-overtook-an-admission.md), [who-is-waited-for](who-is-waited-for.md), [far-apart-and-lossy](far-apart-and-lossy.md), [the-tail-of-promise-5](the-tail-of-promise-5.md), [second-holder-lost-its-turn](second-holder-lost-its-turn.md), [peer-connections](peer-connections.md) |
| Restarts and rollbacks | [strict-by-default](strict-by-default.md), [resume](resume.md), [memory-mark](memory-mark.md), [recovery-protocol](recovery-protocol.md), [evidence-of-a-commit](evidence-of-a-commit.md), [witnesses](witnesses.md), [two-bets](two-bets.md), [anchor-review](anchor-review.md), [closing-the-recovery-doubts](closing-the-recovery-doubts.md), [damage-before-a-commit](damage-before-a-commit.md), [drawn-identities](drawn-identities.md), [recovery-review](recovery-review.md), [third-recovery-review](third-recovery-review.md), [fifth-recovery-review](fifth-recovery-review.md), [sixth-recovery-review](sixth-recovery-review.md) |
| The write path | [bundles](bundles.md), [rows-and-orders](rows-and-orders.md), [paced-turns](paced-turns.md), [work-off-the-turn](work-off-the-turn.md), [stages-of-the-leader](stages-of-the-leader.md), [one-of-each](one-of-each.md), [one-write-commits](one-write-commits.md), [heaviest-first](heaviest-first.md), [queueing-delay](queueing-delay.md), [the-one-thread](the-one-thread.md), [where-an-append-waits](where-an-append-waits.md), [ordering-by-reference](ordering-by-reference.md), [leader-or-proxy](leader-or-proxy.md), [writers-choose-by-latency](writers-choose-by-latency.md), [gateways](gateways.md), [a-slow-clock-kept-a-lost-write](H7-a-slow-clock-kept-a-lost-write.md), [windows](windows.md), [what-stands-in-flight](what-stands-in-flight.md), [the-soak](the-soak.md), [mixed-workloads](mixed-workloads.md), [client-window](client-window.md), [client-outcomes](client-outcomes.md), [client-search](client-search.md), [repeats](repeats.md), [wide-appends](wide-appends.md), [host-queues](host-queues.md), [fewer-wake-ups](fewer-wake-ups.md), [costs-in-the-host](costs-in-the-host.md), [many-connections](many-connections.md), [cheap-clients](cheap-clients.md), [breaking-the-write-path](breaking-the-write-path.md) |
| Reading and relays | [a-hole-at-the-floor](a-hole-at-the-floor.md), [fanout-stage](fanout-stage.md), [frames-in-place](frames-in-place.md), [relay-tree](relay-tree.md), [edges](edges.md), [a-crowd-in-trouble](a-crowd-in-trouble.md), [separate-machines](separate-machines.md), [zones](zones.md), [standby-region](standby-region.md), [replay-read-ahead](replay-read-ahead.md), [read-path](read-path.md), [stream-index](stream-index.md), [index-trail](index-trail.md), [readers-choose-by-lag](readers-choose-by-lag.md), [readers-after-a-fault](readers-after-a-fault.md), [readers-that-keep-up](readers-that-keep-up.md), [starved-readers](starved-readers.md), [backfill](backfill.md), [passing-frames-on](passing-frames-on.md), [relays](relays.md), [relay-vouchers](relay-vouchers.md), [forks-at-relays-and-survivors](forks-at-relays-and-survivors.md), [what-a-read-may-cost](what-a-read-may-cost.md) |
| Disks and formats | [the-hosts-write-cache](the-hosts-write-cache.md), [disk-scheduler](disk-scheduler.md), [pacing-replays](pacing-replays.md), [what-the-disk-rewards](what-the-disk-rewards.md), [frame-format](frame-format.md), [jobs](jobs.md), [real-disk](real-disk.md), [used-blocks](used-blocks.md), [full-disk](full-disk.md), [unreadable-blocks](unreadable-blocks.md), [yielding-to-the-log](yielding-to-the-log.md), [testing-real-syncs](testing-real-syncs.md), [what-linux-and-s3-really-do](what-linux-and-s3-really-do.md), [no-old-programs](no-old-programs.md), [many-streams](many-streams.md), [cold-rows](cold-rows.md), [streams-that-end](streams-that-end.md), [the-shelf](the-shelf.md), [checkpoints-of-changes](checkpoints-of-changes.md), [what-a-cold-row-costs](what-a-cold-row-costs.md), [rows-found-ahead](rows-found-ahead.md) |
| The archive and restores | [parallel-uploads](parallel-uploads.md), [early-admission](early-admission.md), [archive-retention](archive-retention.md), [a-full-archive](a-full-archive.md), [a-restore-through-deleted-segments](a-restore-through-deleted-segments.md), [listing-the-ends](listing-the-ends.md), [the-archive-in-the-tail](the-archive-in-the-tail.md), [archive-hashes](archive-hashes.md), [one-scrubber](one-scrubber.md), [sealing-by-age](sealing-by-age.md), [disaster-recovery](disaster-recovery.md), [rescue-stories](rescue-stories.md) |
| Kafka, HTTP and topics | [transactions](transactions.md), [kafka-rows](kafka-rows.md), [kafka-pollers](kafka-pollers.md), [kafka-whole-log](kafka-whole-log.md), [group-coordinators](group-coordinators.md), [consumer-protocol](consumer-protocol.md), [cursors](cursors.md), [kafka-door](kafka-door.md), [kafka-default-clients](kafka-default-clients.md), [kafka-request-fields](kafka-request-fields.md), [kafka-rules-in-full](kafka-rules-in-full.md), [kafka-speed](kafka-speed.md), [kafka-stand-in](kafka-stand-in.md), [kafka-steering](kafka-steering.md), [a-long-produce](a-long-produce.md), [http-door](http-door.md), [honoured-or-refused](honoured-or-refused.md), [idempotency-keys](idempotency-keys.md), [addressing-topics](addressing-topics.md), [topic-settings](topic-settings.md), [trims](trims.md), [copy-and-delete](copy-and-delete.md), [erasing-past-a-loss](erasing-past-a-loss.md), [retention-by-a-majoritys-clocks](retention-by-a-majoritys-clocks.md) |
| Security and operating | [security](security.md), [second-security-review](second-security-review.md), [charging-users](charging-users.md), [users-in-the-log](users-in-the-log.md), [tokens](tokens.md), [quotas](quotas.md), [seeing-it](seeing-it.md), [traffic-and-traces](traffic-and-traces.md), [shipping](shipping.md) |
| The simulator and tests | [parts-of-large-types](parts-of-large-types.md), [simulator-design](simulator-design.md), [simulator-record](simulator-record.md), [planted-bugs](planted-bugs.md), [a-planted-bug-that-became-harmless](a-planted-bug-that-became-harmless.md), [blind-planting](blind-planting.md), [one-build-for-all-bugs](one-build-for-all-bugs.md), [shrinking-and-drawing](shrinking-and-drawing.md), [explore-by-products](explore-by-products.md), [sweep-speed](sweep-speed.md), [true-scale](true-scale.md), [a-red-sweep](a-red-sweep.md), [three-failing-seeds](three-failing-seeds.md), [the-whole-check](the-whole-check.md), [one-black-box-check](one-black-box-check.md), [fault-tests-in-a-row](fault-tests-in-a-row.md), [changed-tests](changed-tests.md) |
| Where features meet | [tickets](tickets.md), [how-far-a-restore-reaches](how-far-a-restore-reaches.md), [the-first-command-after-a-rescue](the-first-command-after-a-rescue.md), [which-removals-a-read-is-told-of](which-removals-a-read-is-told-of.md), [the leader judges users](access-3-the-leader-judges-users.md), [what-the-fixes-cost](what-the-fixes-cost.md) |
| Independent checks | [the-documents-against-the-code](the-documents-against-the-code.md), [audit-of-coordinators-and-loans](audit-of-coordinators-and-loans.md), [audit-of-the-shelf-and-users](audit-of-the-shelf-and-users.md), [a-trial-from-the-manual](a-trial-from-the-manual.md), [audit-of-cleaning-and-rows](audit-of-cleaning-and-rows.md), [audit-of-the-redesign](audit-of-the-redesign.md), [breaking-transactions-and-the-archive](breaking-transactions-and-the-archive.md), [audit-passes](audit-passes.md), [audit-in-one-pass](audit-in-one-pass.md), [audit-doors-and-fleet](audit-doors-and-fleet.md), [first-audit](first-audit.md), [second-audit](second-audit.md), [third-audit](third-audit.md), [fourth-audit](fourth-audit.md), [fourth-review](fourth-review.md), [fifth-audit](fifth-audit.md), [outside-audit](outside-audit.md) |
| Measuring | [targets](targets.md), [headroom](headroom.md), [fewer-threads](fewer-threads.md), [a-true-measurement](a-true-measurement.md), [the-slowest-percent](the-slowest-percent.md), [measurements-before-bundles](measurements-before-bundles.md), [load-generator](load-generator.md), [split-load](split-load.md), [performance-model](performance-model.md), [baseline](baseline.md), [scale](scale.md), [against-nats](against-nats.md), [one-machine-regression](one-machine-regression.md), [measurements-before-proxies](measurements-before-proxies.md), [measurements-before-gateways](measurements-before-gateways.md) |
