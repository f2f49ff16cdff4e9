package group

import "slices"

// The coordinator's memory is charged to users. A member stays until its session times out, whether or not its client is
// still connected, so nothing else would bound it.
const (
	// DefaultUserBytes is enough for some 10,000 groups of one member each.
	DefaultUserBytes = 64 << 20

	// groupBytes is more than a group takes. It also keeps one user from taking all of wire.MaxGroups.
	groupBytes      = 4 << 10
	memberBytes     = 1 << 10
	invitationBytes = 256
)

// reserve charges a user for more memory, unless that would exceed the quota. Nothing is ever given back by hand:
// recount works out afresh what each user holds, several times a second.
func (c *Coordinator) reserve(user string, bytes int) bool {
	if bytes > 0 && c.usage[user]+bytes > c.UserBytes {
		return false
	}
	c.usage[user] += bytes
	return true
}

func (c *Coordinator) recount(groups []*group) {
	clear(c.usage)
	for _, call := range c.early {
		c.usage[call.User] += call.Bytes + earlyCallBytes
	}
	for _, call := range c.heartbeats {
		c.usage[call.User] += call.Bytes + earlyCallBytes
	}
	for _, g := range groups {
		c.usage[g.creator] += groupBytes
		for _, invited := range g.invited {
			c.usage[invited.user] += invitationBytes
		}
		for _, waiting := range slices.Concat(g.departures.saving, g.departures.next) {
			c.usage[waiting.call.User] += waiting.call.Bytes
		}
		for _, answer := range g.waiting {
			c.usage[answer.call.User] += answer.call.Bytes
		}
		for _, m := range g.members {
			c.usage[m.user] += m.size()
			if m.syncing != nil {
				c.usage[m.syncing.User] += m.syncing.Bytes
			}
		}
	}
}

// size is about how much memory the member holds. Its subscriptions point into its JoinGroup request, and so keep all
// of that. A member that was loaded from the log counts for little, since the log has charged for it.
func (m *member) size() int {
	if m.consumer != nil {
		return memberBytes + m.requestBytes + partitionBytes*len(m.target)
	}
	return memberBytes + m.requestBytes + len(m.assignment)
}

// offeredBytes is the sum of offerBytes, for all members but one.
func (g *group) offeredBytes(but *member) (bytes int) {
	for _, m := range g.members {
		if m != but {
			bytes += m.offerBytes()
		}
	}
	return bytes
}

// offerBytes is about what the member adds to its group's roster when it joins.
func (m *member) offerBytes() int {
	bytes := len(m.id) + len(m.instance) + len(m.client)
	if m.consumer != nil {
		bytes += m.requestBytes
	}
	for _, offer := range m.strategies {
		bytes += len(offer.Name) + len(offer.Metadata)
	}
	return bytes
}
