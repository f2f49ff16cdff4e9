# member-3: clients are told a moved member's old addresses

2027-01-09. **Fixed.** An independent test of changes of members found it.

**How it showed.** A replica came back at other addresses, and `[[members]]` was corrected in every config, as the runbook says. `status` and Kafka's metadata gave the old ones.
Asked through another replica, `status` called the moved one unreachable while it led. Go and Kafka appends were saved, and to replace the member cured it.

**Cause.** Clients are told the addresses in the log. Only connections between peers try the config's as well.

**Fix** (`raft/addresses.go`). A replica whose log has other addresses for it than its config says so in its peer statuses. The leader logs them, as a change of members that changes no seat.
It believes only the admitted run, once that has caught up, so a second process with the same ID changes nothing.

**Not chosen.** To tell clients what `[[members]]` says would be short, but that list only says where to look for a member, so a joiner's may name a balancer or have a harmless mistake.

**Cost.** One byte in a peer status. Clients have the old addresses until the replica has caught up, and while no majority has room.
An `AddMember` whose addresses contradict the joiner's own config is refused if it is repeated after the correction, as being for a member with other addresses. One that only leaves some out still succeeds.

**Tests.** `TestStatusGivesTheAddressOfAMemberThatHasMoved`, `TestAClientFindsAMemberAtItsNewPorts`, `TestTheLogTakesTheAddressesOfALeaderAndItsFollowersOnce`. In the simulator every other joiner is added without its Kafka address.
