# K19: a reverted coordinator went on changing groups

**How it showed.** By reading. A coordinator that is reverted with its memory uses its changes' numbers again. If just those were lost on the way, its next one was in turn, and was admitted.

**Fix.** Each change has a checksum of itself and all before it. It also lists those of the changes that may be the leader's last: the latest that was answered as saved, and up to 63 since. If the leader's last is not among them, the grant ends.
To name only the change just before would be simpler. But then each change that an overload sheds would make the coordinator load its shard again.

**Test.** A new case in `TestOnlyAShardsLatestClaimantChangesItAndOnlyInOrder`. No machine was reverted.

**Cost.** Nine bytes in the usual request, and none in the log. The coordinator encodes each change once more.
