# Three tests excused too much

2027-01-10. Found by independent reviews of two changes that made tests tolerate a busy machine. Each planted a bug that the old test caught and the new one passed. The product was not at fault.

**Handovers.** `TestHandoverAndMembership` and `TestSurvivorFarBehind` [asked until a handover worked](../bugs/operating/a-restart-that-gave-up-at-one-handover.md). But one to the leader succeeds at once, so they passed when a handover that moved the lead was called a failure. `localtest.HandOver` first takes the lead from the successor, and fails after ten such reports. To fail at the first would be flaky, since a slow successor can take over just after the leader has given up. So a report that is wrong only now and then still passes.

**The first deal.** `TestTheFirstGroupsTakeOffsetsWhereKafkaJSWasToldToSendThem` excused any move after a wait of 0.8 s, which is also how a door behaves that never asks for [the first deal](../bugs/kafka/b-regress-2-kafkajs-and-the-first-deal.md). It now requires that asking for coordinators is enough to have the shards dealt, before any offset is sent. That depends on no timing. It still excuses a deal that is slow and a move after a third deal, since a starved machine has both.
