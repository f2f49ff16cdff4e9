package relay

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// This file is a member's side of a team. See team.go.

// passing is what a relay knows of its team.
type passing struct {
	key   uint64 // From the present source, or 0.
	mates []mate
	// The last source is still owed the passing of what it sent before it heard of the move.
	formerSource wire.NodeID
	formerKey    uint64
	// When it last took a frame, and last told its source, out of turn, of one that is late.
	tookAt, hurriedAt time.Duration
}

// mate is a member that this relay has lately been asked to pass frames to.
type mate struct {
	wire.Contact
	namedAt time.Duration
}

// IsInTeam reports whether frames may come by way of other relays, and so out of order.
func (u *Uplink) IsInTeam() bool { return u.key != 0 }

// IsFromTeam reports whether a message shows that its sender has the same source.
func (u *Uplink) IsFromTeam(message *wire.Replicate) bool { return u.key != 0 && message.Team == u.key }

// FramesArrived notes that the source is sending, though perhaps nothing that can be taken yet.
func (u *Uplink) FramesArrived() { u.arrivedAt = u.tree.now }

// PassOn sends a source's message to those whom it names. It does not wait until this relay can take the frames itself.
func (u *Uplink) PassOn(from wire.NodeID, message *wire.Replicate) {
	t, key := u.tree, u.key
	if from != u.Source() {
		if key = u.formerKey; from != u.formerSource {
			return
		}
	}
	if len(message.PassTo) == 0 || key == 0 {
		return
	}
	t.board.Trace(notice.FramesPassed)
	passed := &wire.Replicate{After: message.After, Proof: message.Proof, Frames: message.Frames, Team: key}
	for _, to := range message.PassTo[:min(len(message.PassTo), maxVisitors)] {
		if !to.ID.IsRelay() || to.ID == t.id() || slices.Contains(t.host.Removed(), to.ID) {
			continue
		}
		if to.Peer != "" && len(to.Peer) <= 4*wire.MaxNameBytes {
			u.meet(to)
		}
		t.host.SendTo(to.ID, 0, passed)
	}
}

func (u *Uplink) meet(member wire.Contact) {
	t := u.tree
	if at := slices.IndexFunc(u.mates, func(m mate) bool { return m.Contact == member }); at >= 0 {
		u.mates[at].namedAt = t.now
		return
	}
	u.mates = slices.DeleteFunc(u.mates, func(m mate) bool { return m.ID == member.ID || t.now-m.namedAt > t.visitorLife() })
	if len(u.mates) < maxVisitors {
		u.mates, t.contactsChanged = append(u.mates, mate{member, t.now}), true
	}
}

// wantsMore has a member that is catching up visit early, since its window is small.
func (u *Uplink) wantsMore() bool {
	t, taken := u.tree, u.tree.host.Commit().End
	isBehind := u.IsInTeam() && u.beacon.Commit.End > taken && t.now-u.tookAt < t.timers.Heartbeat
	return isBehind && taken > u.told && t.now >= u.visitAt-t.visitPause()+t.timers.Heartbeat/4 && (taken < u.arrears || u.Lag() > 3*t.visitPause())
}

// hasNewsOfALateFrame has a member visit early, and then every heartbeat, while one frame holds up later ones.
func (u *Uplink) hasNewsOfALateFrame() bool {
	t := u.tree
	if !u.IsInTeam() || u.conditions.Beyond == 0 || t.now-max(u.tookAt, u.hurriedAt) < t.timers.Heartbeat {
		return false
	}
	u.hurriedAt = t.now
	return true
}
