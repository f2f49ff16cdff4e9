# A rolling restart gave up at one slow handover

2027-01-09. Found by the whole check, at a load of about 400 on 32 cores.

**How it showed.** `TestTheRestartCommandRestartsEveryNodeOnceAndFailsNoAppend` waited two minutes for the fifth restart. The leader had logged "replica 5 did not take over in time; still leading", half a second after the handover began.

**Cause.** A leader takes no writes during a handover, so it soon abandons one, and says that it failed. `tideline restart` took that for trouble, and stopped with the leader not restarted. The test did not show the command's output.

**Fix.** The command waits until the cluster is healthy, and asks again if that node still leads, up to ten times. A user without the right is still refused at once. The leader's limit is unchanged, since appends wait for it.

**Test.** `TestARollingRestartOutlastsAHandoverThatFails`, in virtual time. The first test now shows the output if the command ends early.

**The same mistake in tests.** Four asked for a handover once, as a step of their staging, and now ask until it works: in `test/comeback_test.go`, `test/kafka/trial_test.go`, `test/security/native_test.go` and `TestHandoverAndMembership`.

**Cost.** Where no handover can work, the command says so after ten tries instead of one, and appends pause briefly for each.
