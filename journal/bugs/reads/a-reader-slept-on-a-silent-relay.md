# A reader in a crowd slept on a silent relay

**Found by** `TestReadersGoOnWhenATenthOfALargeClusterIsCutOff`, whose longest delivery was over 2 s.

**Cause.** Two readers lost their edge and their relay, and the next relay that they dialled was cut off too. It has 300 ms to answer, but the alarm for that was set only by the next Flush, and nothing caused one for 1.2 s.

**Fix.** `chooseInCrowd` sets the alarm as it calls on a node. The longest delivery is 1.2 s. Dials are rationed as before. The test is `TestAReaderInACrowdSoonPassesOverASilentRelay`.

**It does not fix [K65](K65-a-crowd-asks-for-the-end.md)**, since the ration remains. But that bug no longer showed in its test's 20 seeds, so the test now runs 200.
