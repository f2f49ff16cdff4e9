package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Anchor is a replica's mark of progress, which its driver keeps off the data disk. A disk that has been rolled back cannot
// tell that from an ordinary restart. A peer's sighting tells it only while that peer is within reach, and an old disk
// does not even know of the peers that joined later. The anchor is always within reach.
//
// A frame counts as durable only once a synced Held covers it. That is raised only over frames that are written, so the anchor is
// never ahead of an intact disk, and accuses none.
type Anchor struct {
	// ID is in the manifest too. It is drawn anew when an anchor has gone missing, so that the new one, which knows nothing
	// yet, does not speak for the old disk. It is 0 only in the anchor that is missing.
	ID uint64
	// Reached is the last frame that the replica acknowledged while it was Proven, in the frame's own term. Commits rest on those.
	Reached wire.LogID
	// Held is the same for any run whose acknowledgements may count. Those of a restarted voter do as soon as it has elected
	// the leader, and it may never hear of its admission. The driver also raises it ahead of each acknowledgement: see Devices.Anchor.
	Held wire.LogID
	// Voted is the term of the replica's latest vote, which the driver records for each seal as it does Held.
	Voted wire.Term
	// Archived is the state's. From the archive's copy, a restore learns how many segments it should find.
	Archived wire.Segment
	// Removed says that the replica has been told of its removal. It never serves again, whatever its disk holds.
	Removed bool
	// ProofKeys has the key of the proofs of commits, and KeyGeneration its generation. It is kept here because the data directory is
	// backed up, and whoever has the key can stop all elections. The archive's copy of the anchor leaves both out.
	ProofKeys     wire.ProofKeys
	KeyGeneration uint32
}

// Fields lists the anchor's fields for a codec.
func (a *Anchor) Fields(c *wire.Codec) {
	wire.Uint(c, &a.ID)
	a.Reached.Fields(c)
	a.Held.Fields(c)
	c.Bool(&a.Removed)
	a.ProofKeys.Current.Fields(c)
	wire.Uint(c, &a.KeyGeneration)
	wire.Uint(c, &a.Voted)
	wire.Uint(c, &a.Archived)
	if !c.Decoding() || len(c.Rest()) > 0 { // An anchor of 59dc9c7f ends here.
		a.ProofKeys.HistoryFields(c)
	}
}

// Holding is the anchor with Held at least at a frame.
func (a Anchor) Holding(frame wire.LogID) Anchor {
	if frame.Compare(a.Held) > 0 {
		a.Held = frame
	}
	return a
}

// Voting is the anchor with Voted at a term, unless that is 0. It goes backwards once a disk from a lost history has been rebuilt.
func (a Anchor) Voting(term wire.Term) Anchor {
	a.Voted = cmp.Or(term, a.Voted)
	return a
}

// Recalling is the anchor with what the archive's copy of it knows, which may be more if the machine was rolled back.
func (a Anchor) Recalling(copied Anchor) Anchor {
	if copied.Reached.Compare(a.Reached) > 0 {
		a.Reached = copied.Reached
	}
	a.Removed = a.Removed || copied.Removed
	return a
}

// IsNewsTo reports whether the archive's copy should be replaced by this anchor.
func (a Anchor) IsNewsTo(copied Anchor) bool {
	return a.Reached != copied.Reached || a.Removed != copied.Removed || a.Archived != copied.Archived
}

// Mirroring is what one run knows as it copies its anchor to the archive.
type Mirroring struct {
	Copied   Anchor // The last that it copied, or that it began with.
	furthest wire.LogID
}

// MayReplace reports whether the latest anchor may take the place of the copy that is there now. A copy beyond all that this run
// has known is the trace of a life that a revert has made it forget, and must stay for raft.Recall to find.
func (m *Mirroring) MayReplace(there, latest Anchor) bool {
	m.furthest = slices.MaxFunc([]wire.LogID{m.furthest, m.Copied.Reached, latest.Reached}, wire.LogID.Compare)
	return there.Reached.Compare(m.furthest) <= 0 || latest.Removed
}

// Accuses reports whether a disk has lost something, given its restarted manifest. An intact disk has held the anchor's frame,
// though a later leader may have cut it off. A later term alone is no sign of that, since an old disk can have one too.
// Nor would positions alone tell: an old disk may have a longer tail, which the anchor's leader then cut off.
func (a Anchor) Accuses(m *Manifest) bool {
	return a.Furthest().Compare(m.furthestHeld()) > 0 || a.Reached.Compare(m.Hard.Reached) > 0
}

// Furthest is the last frame that the replica is known to have acknowledged.
func (a Anchor) Furthest() wire.LogID {
	if a.Held.Compare(a.Reached) > 0 {
		return a.Held
	}
	return a.Reached
}

// AnchorsFolder is where the archive has copies of anchors. It is apart from the clusters' folders, which hold only their logs.
const AnchorsFolder = ".anchors"

// AnchorName is the name of a replica's anchor in the archive.
func AnchorName(owner Owner) string {
	return fmt.Sprintf("%s%d", anchorsPrefix(owner.Cluster), owner.Node)
}

// ParseAnchorName returns the cluster in a name that AnchorName made.
func ParseAnchorName(name string) (cluster wire.ClusterID, valid bool) {
	file, isAnchor := strings.CutPrefix(name, AnchorsFolder+"/")
	id, _, _ := strings.Cut(file, "-")
	valid = isAnchor && cluster.UnmarshalText([]byte(id)) == nil
	return cluster, valid
}

func anchorsPrefix(cluster wire.ClusterID) string {
	return fmt.Sprintf("%s/%v-", AnchorsFolder, cluster)
}

// CheckAnchor holds the anchor of an earlier run against the directory, and returns the anchor for this run. That must be
// durable before the next manifest is written. The ID must be fresh entropy, and not 0.
//
//	the manifest                       the standing
//	is behind the anchor               Lost
//	names another anchor, or one that  Lost, but saved as Unproven: the disk may well be intact, and the operator can
//	is missing                         put the anchor back, or vouch for the disk (see Vouch)
//	lacks only the anchor's vote       unchanged: it enters that term again, with its vote spent
//	names none                         unchanged: it has just been founded, or is from a release that had no anchors
func (r *Recovered) CheckAnchor(anchor Anchor, freshID uint64, board *notice.Board) Anchor {
	m := &r.Manifest
	anchor.ID = cmp.Or(anchor.ID, freshID)
	switch {
	case anchor.Accuses(m):
		m.FallBehind("anchor", anchor.Furthest(), board)
	case m.Hard.Standing == wire.Lost:
		if m.AnchorID != anchor.ID {
			m.Hard.Held = wire.LogID{} // It may be old as well as damaged.
		}
	case m.AnchorID != 0 && m.AnchorID != anchor.ID:
		board.Warn(notice.AnchorMissing, "this disk's anchor is missing, so the disk may be old; it will not vote or answer "+
			"readers until the others have a leader that admits it. See 'A missing anchor' in the runbook")
		r.newAnchorID = anchor.ID
		m.recallVote(anchor.Voted, board)
		return anchor
	}
	m.recallVote(anchor.Voted, board)
	m.AnchorID = anchor.ID
	if r.Unreadable != nil {
		return anchor // The manifest is not durable yet.
	}
	// Recovery has raised the floor over frames that were written and never sealed. They are acknowledged with no further seal.
	return anchor.Holding(m.frameToAnchor())
}

// frameToAnchor is the floor, or zero.
func (m *Manifest) frameToAnchor() wire.LogID {
	if !m.mayAnchor(m.Floor) {
		return wire.LogID{}
	}
	return m.Floor
}

// mayAnchor reports whether a commit can rest on a frame. None does on a Lost disk, or on a frame of an earlier term.
func (m *Manifest) mayAnchor(frame wire.LogID) bool {
	return !m.countsForNothing() && frame.Term == m.Hard.Term
}

// FallBehind makes a disk Lost for having less than some witness of it. One that is damaged may be old as well, so it no longer
// knows how far its log went.
func (m *Manifest) FallBehind(witness string, reached wire.LogID, board *notice.Board) {
	if m.Hard.Standing != wire.Lost {
		board.Warn(notice.DiskRolledBack, "this disk was rolled back: it holds the log to %v, but its %s is at %v; "+
			"it will not vote or answer readers until it is rebuilt", m.Floor, witness, reached)
	}
	m.Hard.Standing, m.Hard.Held = wire.Lost, wire.LogID{}
}

// recallVote moves a disk that has forgotten a vote into that term. A vote is a promise to help no earlier term, and an unconfirmed
// election, which draws its term at random, could draw one. A disk that is only damaged, or names another anchor, must move too, or
// its next seal would put its old vote in the anchor.
func (m *Manifest) recallVote(voted wire.Term, board *notice.Board) {
	// A disk with no term is a founder's, and takes part only in a first election, which hears every voter.
	if m.countsForNothing() || m.Hard.Term == 0 || m.Hard.Term >= voted {
		return
	}
	board.Warn(notice.DiskRolledBack, "this disk was rolled back: it is in term %d, but its anchor has a vote in term %d; "+
		"that took nothing that it acknowledged, and it goes on in that term", m.Hard.Term, voted)
	m.Hard.Term, m.Hard.Vote = voted, m.Node
}

// countsForNothing reports whether the disk is Lost for more than damage. Nothing that it saves goes to the anchor.
func (m *Manifest) countsForNothing() bool {
	return m.Hard.Standing == wire.Lost && m.Hard.Held.End == 0
}

// CheckOtherAnchor follows CheckAnchor. It holds the directory against what the archive says of a different anchor of this
// replica. A machine's image may be from before the replica had any, or the replica may since have been rebuilt elsewhere.
// Without security nothing proves who wrote that, so the verdict is as for a missing anchor: it is reached anew at each start.
func (r *Recovered) CheckOtherAnchor(other Anchor, board *notice.Board) {
	m := &r.Manifest
	if !other.Removed && !other.Accuses(m) {
		return
	}
	m.Hard.Held = wire.LogID{}
	if r.Standing() == wire.Lost {
		return
	}
	board.Warn(notice.DiskRolledBack, "this machine is old: it holds the log to %v, but the archive's %s shows that the replica "+
		"went on without it, to %v; it will not vote or answer readers until the others have a leader that admits it",
		m.Floor, AnchorName(Owner{Cluster: m.Cluster, Node: m.Node}), other.Furthest())
	r.newAnchorID = m.AnchorID
}

// furthestHeld is the furthest that the log is known to have reached, before any cut or damage, or since.
func (m *Manifest) furthestHeld() wire.LogID {
	return slices.MaxFunc([]wire.LogID{m.Floor, m.CutFrom, m.Hard.Held}, wire.LogID.Compare)
}

// Standing is the one that the replica starts with.
func (r *Recovered) Standing() wire.Standing {
	if r.newAnchorID != 0 {
		return wire.Lost
	}
	return r.Manifest.Hard.Standing
}

// Vouch is the anchor that makes a directory count again, on the operator's word that it was not rolled back. It keeps
// what the present anchor knows, so it does not overrule one that has seen the disk further along.
func (m *Manifest) Vouch(present Anchor) Anchor {
	present.ID = m.AnchorID
	return present
}

// saveWithoutAnchor gives the standing to save for a disk whose anchor is missing. The manifest goes on naming that anchor,
// which makes the disk Lost at every start, until a leader has admitted it.
func (s *Store) saveWithoutAnchor(standing wire.Standing) wire.Standing {
	if standing != wire.Proven {
		return wire.Unproven
	}
	s.manifest.AnchorID = s.newAnchorID
	s.newAnchorID = 0
	return wire.Proven
}
