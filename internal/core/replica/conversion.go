package replica

import (
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Conversion is the wait of a node whose directory is in a format that this release no longer writes. Open would convert it, and the
// release that wrote it could then never start there again. So a node that is upgraded alone, by mistake, must not be opened.
type Conversion struct {
	self wire.NodeID
	// Members are those to ask which release they run: the log's, and any others that the config lists.
	Members []wire.Member
	Voters  []wire.NodeID
}

// PendingConversion is nil if the directory needs none. It changes nothing.
func PendingConversion(disk store.Disk, self wire.NodeID, configured []wire.Member) *Conversion {
	if !store.NeedsConverting(disk) {
		return nil
	}
	membership := lastMembership(disk)
	if len(membership.Members) == 0 {
		membership.Members = configured
	}
	return &Conversion{self: self, Members: wire.DistinctMembers(slices.Concat(membership.Members, configured)), Voters: membership.Voters()}
}

// lastMembership is empty if the directory is too damaged to tell.
func lastMembership(disk store.Disk) (membership wire.Membership) {
	survey, _ := store.TakeSurvey(disk)
	if survey == nil {
		return membership
	}
	if checkpoint, err := state.Decode(survey.State); err == nil {
		membership = checkpoint.Membership
	}
	for _, frame := range survey.Frames {
		if later := frame.Membership(); later != nil {
			membership = *later
		}
	}
	return membership
}

// Awaited lists the voters that have not left the old format behind, going by some members' answers to a PeerHello that inquires.
// It is empty once they are a minority. One that has a leader shows as much, even if the voters have changed since.
func (c *Conversion) Awaited(answers map[wire.NodeID]*wire.Result) (awaited []wire.NodeID) {
	hasLeft := func(answer *wire.Result) bool {
		return answer != nil && answer.Code == wire.OK && wire.Format(answer.Offset) >= wire.OldestFormat
	}
	for _, member := range c.Members {
		if answer := answers[member.ID]; hasLeft(answer) && answer.Leader != 0 {
			return nil
		}
	}
	for _, voter := range c.Voters {
		if voter != c.self && !hasLeft(answers[voter]) {
			awaited = append(awaited, voter)
		}
	}
	if 2*len(awaited) < len(c.Voters) {
		return nil
	}
	return awaited
}
