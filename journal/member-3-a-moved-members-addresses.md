# member-3: clients are told a moved member's old addresses

2027-01-09. **Open.** An independent test of changes of members found it.

**How it showed.** A replica came back at other addresses, and `[[members]]` was corrected in every config, as the runbook says. `status` and Kafka's metadata gave the old ones.
Asked through another replica, `status` called the moved one unreachable while it led. Go and Kafka appends were saved, and to replace the member cured it.

**Cause.** Clients are told the addresses in the log. Only connections between peers try the config's as well.

**No fix was tried.** To tell clients what `[[members]]` says would be short, but that list is documented as only saying where to look for a member, so a joiner's may name a balancer or have a mistake that does no harm today.
The moved replica should ask the leader to log its own addresses. That is a new kind of change of members.

**Test.** `TestStatusGivesTheAddressOfAMemberThatHasMoved`.
